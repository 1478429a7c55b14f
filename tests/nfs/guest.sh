# Comes before each script in the guest. The guest serves /disk/export by NFS, to itself.
#
# A machine is a set of namespaces with its own address, host name, boot id and NFS client, and so its
# own cache of the export, which it sees as /shared. Machine 0 submits.
mkdir -p /disk /shared; mount /dev/vda /disk; mkdir /disk/export
export TESSEL_CACHE=/disk/cache TESSEL_PIN=0; cp -a cache /disk/
ip link set lo up; ip link add bridge0 type bridge; ip addr add 10.9.0.1/24 dev bridge0; ip link set bridge0 up

mkdir -p /run/rpcbind /var/lib/nfs/{v4recovery,sm,sm.bak}; touch /var/lib/nfs/{etab,rmtab}
echo '_rpc:x:999:65534::/run/rpcbind:/bin/false' >> /etc/passwd
echo '/disk/export 10.9.0.0/24(rw,sync,no_root_squash,no_subtree_check,fsid=0,insecure)' > /etc/exports
mount -t nfsd nfsd /proc/fs/nfsd; rpcbind; exportfs -r; rpc.mountd; rpc.nfsd -G 10 -L 10 4

holders=()
on() { nsenter -t "${holders[$1]}" -m -n -u -w "${@:2}"; }

# add_machines LAST: numbers them from 0.
add_machines() {
  for n in $(seq 0 "$1"); do
    unshare -mnu sleep infinity & holders[n]=$!
    until [[ $(< /proc/$!/comm) == sleep ]]; do sleep 0.1; done
    ip link add port$n type veth peer name eth0 netns $!; ip link set port$n master bridge0 up
    cat /proc/sys/kernel/random/uuid > /run/boot$n
    on $n sh -c "/busybox hostname m$n; mount --bind /run/boot$n /proc/sys/kernel/random/boot_id
      ip link set lo up; ip addr add 10.9.0.$((10 + n))/24 dev eth0; ip link set eth0 up"
  done
}

# mount_all OPTIONS: in place of any earlier mount.
mount_all() {
  local export=/; [[ $1 == vers=3* ]] && export=/disk/export
  for n in "${!holders[@]}"; do
    on $n sh -c "umount -q /shared; /busybox mount -t nfs -o $1,addr=10.9.0.1 10.9.0.1:$export /shared"
  done
}

# start_job NAME ARGUMENTS: on all the machines but 0, with its outputs in /shared/NAME.
start_job() {
  job=$1
  on 0 "$TESSEL" run "${@:2}" -q --machines $((${#holders[@]} - 1)) --interface eth0 --job /shared/$job-job \
    --output /shared/$job --events /disk/$job.events > $job.out 2> $job.err &
  command=$!
  await test -e /disk/export/$job-job/addresses/client
  for ((n = 1; n < ${#holders[@]}; ++n)); do
    on $n "$TESSEL" node --join /shared/$job-job --scratch /disk/scratch$n --interface eth0 &
  done
}

# await COMMAND: until it succeeds, or the job is over.
await() { until "$@" || ! kill -0 $command 2> /dev/null; do sleep 0.3; done; }

# Leaves the job's status, its events and the server's copy of its outputs.
finish_job() { wait $command; echo $? > $job.status; cp -r /disk/export/$job /disk/$job.events .; }

