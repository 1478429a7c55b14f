# trace.py SHAPE OUTER BLOCK SECONDS VARIANT...: the variants take turns within one run.
import os,subprocess,sys,shutil,struct,time,signal,statistics as st,collections
G=os.environ.get;N=G('N','32');W=G('W','.');T='/dev/shm/svtr'
shape,outer,B,limit,*V=sys.argv[1:];B=int(B);d=f"{G('D')}/{shape}"
for f in 'job','o': shutil.rmtree(f'{W}/{f}',ignore_errors=True)
open(T,'wb').write(bytes(16<<20))
env=dict(os.environ,SV_TRACE=T,SV_BLOCK=str(B),SV_V=''.join(' '.join(a+'=1'*('=' not in a) for a in v.split())+';' for v in V))
steal=lambda:int(open('/proc/stat').readline().split()[8]);s0=steal();t0=time.monotonic_ns()
p=subprocess.Popen(f"x/{G('B','new')} run x/{G('P','main')}.tsl -n {N} --input {d} --params {d}/params.json --output {W}/o --job {W}/job --events {W}/ev --simulate-machines 2 --set outer={outer}".split(),env=env,stdout=subprocess.DEVNULL,stderr=open(f'{W}/err','w'))
try: p.wait(int(limit))
except subprocess.TimeoutExpired: p.send_signal(signal.SIGINT);p.wait()
t1=time.monotonic_ns();raw=open(T,'rb').read();os.remove(T);n=min(500000,struct.unpack_from('l',raw)[0])
at,cpus=(collections.defaultdict(lambda:collections.defaultdict(list)) for _ in 'ab')
for t,i,w,c in sorted(struct.iter_unpack('ll12si',raw[32:32+32*n])): w=w.rstrip(b'\0').decode();at[i][w].append((t-t0)/1e6);cpus[i][w].append(c)
last=max(i for i in at if at[i]['go']);its=[i for i in sorted(at) if at[i]['stage'] and at[i]['gate']]
print(shape,f"rc{p.returncode} steal {(steal()-s0)/32/(t1-t0)*1e9:.1f}% its {last}",f"{sum(-i*len(at[i]['bytes']) for i in at if i<0)/len(its)/1e6:.2f}MB",str(collections.Counter(b-a for a,b in zip(its,its[1:])).most_common(3)).replace(' ',''))
skip=B//4 if B>200 else 0
for k,v in enumerate(V):
    took=sorted(1e3*(at[b+B]['go'][0]-at[b+skip]['go'][0])/(B-skip) for b in range(k*B,last-B+1,B*len(V)) if b)
    own=[i for i in its if (i-1)//B%len(V)==k and i%200 and i%B>skip and i+26<last]
    if not took or not own: continue
    m=lambda w,j:st.median([at[i][w][j]-at[i]['stage'][0] for i in own if at[i][w]] or [0])
    it=lambda a,b:1e3*st.median(st.mean(at[i+j+1]['end'][0]-at[i+j]['go'][0] for j in range(a,b)) for i in own)
    pile=lambda w:st.median(max(collections.Counter(cpus[i][w]).values()) for i in own)
    print(v,f": {took[0]:.0f} {took[len(took)//4]:.0f} {st.median(took):.0f} |",*(f"{m(w,j):.1f}" for w,j in [('taken',-1),('sent',-1),('received',-1),('written',-1),('synced',-1),('record',-1),('recorded',-1),('gate',-1)]),'|',*(f'{it(*r):.0f}' for r in [(0,1),(1,4),(4,12),(12,24)]))
