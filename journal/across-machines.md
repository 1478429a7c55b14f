# An iteration across many machines

## The questions, each written before its machines were borrowed
1. Do the scripts work where machines share nothing, also when one is destroyed? Five machines are the fewest: four and a spare.
2. With 1e7 cells a machine, what makes an iteration on 64 slower than on 4: bytes, dependent hops, or the slowest processor? And where are we against MPI there?
   On loopback a message costs its sender's processor time and has no flight, so one host cannot say. The target names 64 machines.
3. What does each cure gain by itself: halos in instalments, fewer steps for a long round, one hop for a scatter, sleeping in waits? Routes take two hops only from 48 machines, so this takes 64 again.
4. Do instalments gain where the tunnels have cores of their own, and does one halo message for each pair of machines? On loopback packets are too cheap to tell. Sixteen machines have neighbours on most sides.
5. Does the full size now fit on 96 machines and survive the loss of one, and does the model foretell its iteration? It needs 96 and a spare. The first 64 then repeat question 2.
   The model, fixed beforehand: `t = max(C, N) + min(C, N) / 4 + 7 H`. C is the slowest machine's iteration on a grid of its own of that size, N the busiest machine's bytes at the speed of a bare swap of faces, and H a bare swap of 8 bytes.
   A quarter of a halo cannot leave early. The hops are two for each sparse exchange and three for the round.
