r(){ x=$1; shift; echo "== $x $*" | sed 's/--node-arg=--upload-memory-bytes//;s/--//g;s/.json//'| cut -c1-70; rm -f /tmp/xf; X=$x XF=/tmp/xf bin/bcr-harness run workloads/"$@" --source-dir /tmp/small >o 2>e
if grep -q ^surge o; then grep -E '^(seal lat|surge|verdict in|overtak)' o; else grep -E '^(avail|seal lat|verdict lat|throughput)' o; fi | sed -E 's/  +/ /;s/.*members.s,//;s/of available time//;s/ ms//g;s/latency//;s/avail.*clock/clock/;s/claims sent and//;s/a second//;s/0 failed verdict attempts//;s/ in the surge//;s/, [0-9]+ settled.*//'
grep '^replica-1' o | awk '{print $2}'; grep -E ' [1-9][0-9]* viol' o; sort -nr /tmp/xf | head -3; [ -s o ] || tail -3 e; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
M=--node-arg=--upload-memory-bytes=
Z='--cores-per-replica 3 --duration 7s --borrowers 8192 --rate 28000'
case $n in
0) r - s.json; r P s.json; r G s.json;;
1) r R s.json; r - s.json $M$((64<<20)); r PR s.json;;
2) r - smoke.json $Z; r - three-zones.json $Z $M$((512<<20));;
3) r GR s.json; sed "s/}$/,\"retry_timeout\":\"30s\"}/" workloads/s.json > workloads/r.json; r - r.json;;
4) r - three-zones.json $Z $M$((1024<<20)); r P smoke.json $Z $M$((1024<<20));;
5) r - s.json; r P s.json;;
esac
