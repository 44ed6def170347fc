import json,os,subprocess,sys,glob,collections,shutil,time,datetime
chain=sys.argv[1]
for variant in sys.argv[2:]:
    env=dict(os.environ); args=[]; workload='xp'
    for item in variant.split(','):
        if item.startswith('--'): args.append(item)
        elif item.startswith('@'): workload=item[1:]
        elif '=' in item: k,v=item.split('='); env[k if k.startswith('GO') else 'X'+k]=v
    d=env['XDIR']=os.environ.get('TMPDIR','/tmp')+'/xpdir'; shutil.rmtree(d,ignore_errors=True); os.mkdir(d)
    t=time.time()
    p=subprocess.run(['bin/bcr-harness','run',f'workloads/{workload}.json','--source-dir',chain,'--json']+args,env=env,capture_output=True,text=True)
    try: r=json.loads(p.stdout)
    except Exception: print(variant,p.stderr[-400:]); continue
    t0=datetime.datetime.fromisoformat(r['start_time'][:23]+'+00:00').timestamp()*1000
    n=r['sealed_count']; dur=n/r['sealed_per_second']
    V=env.get('XV','').split('/')
    S=[collections.defaultdict(lambda:[0,0]) for _ in V]; N=[set() for _ in V]
    for f in glob.glob(d+'/*'):
        for l in open(f):
            try: k,c,s,at=l.split()
            except ValueError: continue
            sec=int(at)//1000-1
            if t0+3000<sec*1000<=t0+dur*1000-1500: i=sec%len(V); S[i][k][0]+=int(c); S[i][k][1]+=int(s); N[i].add(sec)
    print(f"{variant[:30]}: {r['sealed_per_second']:.0f} v{r['violation_count']} {r['write_errors']} vl{r['verdict_latency_ms']['p50']:.0f}/{r['verdict_latency_ms']['p99']:.0f} cores{sum(x['cpu_cores'] for x in r['processes']):.1f} t{time.time()-t:.0f}")
    for v,s,secs in zip(V,S,N):
        n=s['c.claim'][0]
        print(v,f"{n/len(secs)/.98:.0f}",' '.join(f"{k[4:7]}{x[1]/n*.98/1000:.0f}" for k,x in sorted(s.items()) if k[:4]=='cpu.' and x[1]/n>20000),' '.join(f"{k}={x[1]/x[0]/1e6:.1f}" for k,x in sorted(s.items()) if x[0]>200 and (len(V)==1 and k[:3]!='cpu' or k in('c.GetVer','c.Submit','c.ListRe','c.prove','r.barrier','s.propose','logMB'))), 'verdicts',s['c.GetVer'][0]//len(secs))
    if 'XMUTEX' in env:
        o=subprocess.run(['go','tool','pprof','-top','-cum','-nodecount=400',d+'.mutex'],capture_output=True,text=True).stdout.splitlines()
        o2=subprocess.run(['go','tool','pprof','-traces',d+'.mutex'],capture_output=True,text=True).stdout.split('-----------+')
        print(o[3][-40:]); M=collections.Counter()
        for tr in o2[1:]:
            ls=[x.split() for x in tr.splitlines()[1:] if x.strip()]
            if not ls: continue
            import re
            m=re.match(r'([0-9.]+)(.*)',ls[0][0]); val=float(m[1])*{'s':1,'ms':1e-3,'us':1e-6,'ns':1e-9,'mins':60,'hrs':3600}.get(m[2],0)
            M['<'.join(re.sub(r'\[.*','',x[0].split('/')[-1])[-26:] for x in ls[1:4])]+=val
        for k,v in M.most_common(5): print(f'{v:.0f}s',k)
