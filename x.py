import os,subprocess,sys,json,shutil,statistics as st,collections
N=os.environ.get('N','32');D=os.environ.get('D','d')
def run(v,tr):
    shutil.rmtree('job',ignore_errors=True);shutil.rmtree('o',ignore_errors=True)
    for f in '/dev/shm/svtr','ev':
        if os.path.exists(f): os.remove(f)
    env=dict(os.environ,**{'SV_'+a.split('=')[0]:a.split('=')[1] for a in v.split()})
    if tr: env['SV_TRACE']='/dev/shm/svtr'
    subprocess.run(f'build/bin/tessel run examples/tomography.tsl -n {N} --input {D} --params {D}/params.json --output o --job job --events ev --simulate-machines 2 --set outer={os.environ.get("O",15)}'.split(),env=env,check=True,capture_output=True)
    e=json.loads(open('ev').readlines()[-1]);out=f"{1e6*e['solve_s']/e['iterations']:.0f}us"
    if not tr: return out
    saves=[];it=None
    for t,w,n in sorted((int(a),b,c) for a,b,c in map(str.split,open('/dev/shm/svtr'))):
        if w=='stage' and n!=it: it=n;t0=t;saves.append(collections.defaultdict(list))
        if saves: saves[-1][w].append((t-t0)/1e6)
    os.remove('/dev/shm/svtr');saves=[s for s in saves[3:-1] if s['gate']]
    m=lambda w,i:st.median([s[w][i] for s in saves if s[w]] or [0])
    names=('stage staged taken sent received write written sync synced commit record recorded release gate go' if tr>1 else 'received written synced recorded go').split()
    return out+f" w{st.median(len(s['write']) for s in saves):.0f} "+' '.join(f"{w if tr>1 else w[:4]} {m(w,0):.2f}-{m(w,-1):.2f}" if tr>1 else f'{m(w,-1):.2f}' for w in names)
for a in sys.argv[1:]:
    tr=int(a[0]);print(a[1:],':',run(a[1:],tr),flush=True)
