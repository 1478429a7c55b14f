import os,subprocess,sys,json,shutil,struct,time,statistics as st,collections
N=os.environ.get('N','32');D=os.environ.get('D','d');W=os.environ.get('W','.');T='/dev/shm/svtr'
def run(shape,outer,level,*knobs):
    for f in 'job','o': shutil.rmtree(f'{W}/{f}',ignore_errors=True)
    open(f'{W}/ev','w').close(); open(T,'wb').write(bytes(16<<20))
    k=dict((a+'=1').split('=')[:2] for a in knobs)
    env=dict(os.environ,SV_TRACE=T,**{'SV_'+a:b for a,b in k.items()});d=f'{D}/{shape}'
    t0=time.monotonic_ns()
    subprocess.run(f"x/{k.get('B','new')} run x/{k.get('P','main')}.tsl -n {N} --input {d} --params {d}/params.json --output {W}/o --job {W}/job --events {W}/ev --simulate-machines 2 --set outer={outer} {'--checkpoint off'*('OFF' in k)}".split(),env=env,check=True,capture_output=True,timeout=200)
    t1=time.monotonic_ns()
    ev=open(f'{W}/ev').readlines();e=json.loads(ev[-1]);us=1e6*e['solve_s']/e['iterations']
    raw=open(T,'rb').read();os.remove(T);n=struct.unpack_from('l',raw)[0]
    if level=='0': return f"{us:.0f}/{sum('saved' in l for l in ev)}"
    at=collections.defaultdict(lambda:collections.defaultdict(list))
    for t,i,w in sorted(struct.iter_unpack('ll16s',raw[32:32+32*n])): at[i][w.rstrip(b'\0').decode()].append((t-t0)/1e6)
    if level=='2': return ' '.join(f'{w} {at[0][w][-1]:.0f}' for w in 'node begin running finished'.split())+f" first {at[1]['end'][0]:.0f} last {at[e['iterations']]['end'][0]:.0f} exit {(t1-t0)/1e6:.0f}"
    its=[i for i in sorted(at) if at[i]['stage'] and at[i]['gate']];saves=[at[i] for i in its[2:] if i%200]
    if level=='3': return f'{us:.0f} '+str(collections.Counter(b-a for a,b in zip(its,its[1:])).most_common(5)).replace(' ','')
    m=lambda w,i:st.median([s[w][i]-s['stage'][0] for s in saves if s[w]] or [0])
    it=lambda a,b:1e3*st.mean(at[i+j+1]['end'][0]-at[i+j]['go'][0] for i in its[2:-2] if i%200 for j in range(a,b))
    return f"{us:.0f} w{st.median(len(s['write']) for s in saves):.0f} "+' '.join(f"{w[:4]} {m(w,i):.1f}" for w,i in [('staged',-1),('received',-1),('write',0),('written',-1),('synced',-1),('record',-1),('recorded',-1),('gate',-1)])+' it '+' '.join(f'{it(*r):.0f}' for r in [(0,1),(1,4),(4,12),(12,24),(24,25)])
results=collections.defaultdict(list)
for a in sys.argv[2:]*int(sys.argv[1]):
    try: results[a].append(run(*a.split()))
    except Exception as e: results[a].append(repr(e)[:40]+str(getattr(e,'stderr',''))[-150:])
for a,r in results.items(): print(a[0],*a.split()[3:],':',*r)
