r(){ x=$1; shift; echo "== $x $*" | sed 's/--node-arg=--upload-memory-bytes//;s/--//g;s/.json//'| cut -c1-70; rm -f /tmp/xf; X=$x XF=/tmp/xf bin/bcr-harness run workloads/"$@" --source-dir /tmp/small >o 2>e
if grep -q ^surge o; then grep -E '^(seal lat|surge|verdict in|overtak)' o; else grep -E '^(avail|seal lat|verdict lat|throughput)' o; fi | sed -E 's/  +/ /;s/.*members.s,//;s/of available time//;s/ ms//g;s/latency//;s/avail.*clock/clock/;s/claims sent and//;s/a second//;s/0 failed verdict attempts//;s/ in the surge//;s/, [0-9]+ settled.*//'
grep -o '[0-9]* members/s' o; grep '^replica-1' o | awk '{print $2}'; grep -E ' [1-9][0-9]* viol' o; sort -nr /tmp/xf | head -1; [ -s o ] || tail -3 e; }
sed 's/,"surge":{[^}]*}/,"surge":{"duration":"0s","factor":0}/' workloads/s.json > workloads/c.json
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
M=--node-arg=--upload-memory-bytes=
Z='--cores-per-replica 3 --duration 7s --borrowers 10000 --rate 32000'
C='c.json --borrowers 2048 --rate 25000 --duration 5s'
case $n in
0) r A $C; r A s.json; r B s.json; r - s.json;;
1) r A smoke.json $Z; r A three-zones.json $Z;;
2) r B $C; r A s.json; r B s.json;;
3) r A three-zones.json $Z $M$((512<<20)); r - smoke.json $Z;;
4) r - $C; r A s.json; r B s.json;;
5) r - three-zones.json $Z; r - s.json;;
esac
