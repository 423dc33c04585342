package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// alertScenarios each start a healthy cluster, and return the fault that must set off their alerts.
var alertScenarios = []struct {
	name, alerts string
	prepare      func(*stage) (fault func())
}{
	{"the master dies", "TernNoLeader TernNodeDown", masterDies},
	{"a server dies with two holders of its log", "TernTabletsUnserved TernNeedsAPerson", serverDiesWithItsLog},
	{"a server dies three times", "TernServersDying", serverKeepsDying},
	{"three servers die with the leader", "TernServersDying", serversDieWithTheLeader},
	{"a disk fills", "TernDiskFilling TernStoreFull", diskFills},
	{"a disk fails writes", "TernDiskFailing", diskFailsWrites},
	{"every copy of a file is damaged", "TernDiskFailing TernRequestsFailing", filesAreDamaged},
	{"a store returns empty", "TernFolderUnconfirmed", storeReturnsEmpty},
	{"the disks are slow", "TernDiskSlow TernWritesSlow", disksAreSlow},
	{"a lost store has no successor", "TernRepairsStuck TernNodeDown", storeIsLost},
	{"a lost store has no successor, and writes go on", "TernRepairsStuck", storeIsLostUnderLoad},
	{"merges fall behind", "TernWritesThrottled", mergesFallBehind},
	{"the bucket of sorted files fails", "TernLogTooLong", flushesFail},
	{"the off-site bucket fails", "TernOffsiteCopyOld", offsiteBucketFails},
	{"a streamed table's log cannot be sealed", "TernStreamStalled", streamStalls},
	{"a follower dies", "TernReplicaBehind", followerDies},
	{"etcd fills", "TernEtcdFilling", etcdFills},
	{"a certificate has a week left", "TernCertificateExpiring", certificateRunsOut},
	{"the clocks are a year ahead of the records", "TernClockOff TernTimeInDoubt", clocksLeap},
	{"a bridge dies", "TernIngestDown", bridgeDies},
	{"a broker dies", "TernIngestDown", brokerDies},
	{"a bridge waits for the cluster", "TernIngestBehind", bridgeWaits},
	{"a device sends one bad message", "TernIngestSetsAside", badMessageArrives},
	{"a new bridge meets a bad message before its first scrape", "TernIngestSetsAside", badMessageComesFirst},
}

func TestEveryAlertHasAScenario(t *testing.T) {
	var shipped, staged []string
	for _, match := range regexp.MustCompile(`\balert: *"?(\w+)`).FindAllStringSubmatch(read(t, shippedAlerts), -1) {
		shipped = append(shipped, match[1])
	}
	for _, scenario := range alertScenarios {
		staged = append(staged, strings.Fields(scenario.alerts)...)
	}
	slices.Sort(shipped)
	slices.Sort(staged)
	equal(t, "the alerts that have a scenario", fmt.Sprint(slices.Compact(staged)), fmt.Sprint(shipped))
}

// The scenarios mostly wait, so all run at once, however few the cores.
func TestPrometheusAlertsInEachFaultAndNotInADrain(t *testing.T) {
	t.Parallel()
	program := installed(t, "../../bin/install/tools", "prometheus")
	var running sync.WaitGroup
	defer running.Wait()
	starting := make(chan struct{}, 3) // A start is most of a scenario's work, and many at once would starve the rest.
	run := func(name string, test func(*stage)) {
		starting <- struct{}{}
		started := sync.OnceFunc(func() { <-starting })
		running.Go(func() {
			defer started()
			t.Run(name, func(t *testing.T) { test(&stage{t: t, program: program, started: started}) })
		})
	}
	run("a healthy drain", healthyDrain)
	for _, scenario := range alertScenarios {
		run(scenario.name, func(s *stage) {
			fault := scenario.prepare(s)
			s.prometheus.awaitQuiet()
			fault()
			for alert := range strings.FieldsSeq(scenario.alerts) {
				s.prometheus.await(fmt.Sprintf(`ALERTS{alertname=%q, alertstate="firing", %s}`, alert, s.culprit))
			}
		})
	}
}

// stage is the cluster of one scenario, with its Prometheus.
type stage struct {
	*rig
	t          *testing.T
	program    string
	started    func() // Lets the next scenario start.
	prometheus *prometheus
	culprit    string // Empty, or a label that the scenario's alerts must have.
}

// memoryDisk holds the clusters. A disk that other tests share is truly slow at times, and the alerts would say so.
const memoryDisk = "/dev/shm"

func (s *stage) needRoom(bytes uint64) {
	var disk unix.Statfs_t
	if err := unix.Statfs(memoryDisk, &disk); err != nil || disk.Bavail*uint64(disk.Bsize) < bytes {
		s.t.Skipf("%s has under %d GiB free", memoryDisk, bytes>>30)
	}
}

func (s *stage) start(o local.Options) {
	s.needRoom(8 << 30)
	var err error
	o.Dir, err = os.MkdirTemp(memoryDisk, "tern-alerts-")
	must(s.t, err)
	s.t.Cleanup(func() { must(s.t, os.RemoveAll(o.Dir)) })
	o.Servers = max(o.Servers, 1)
	s.rig = startRig(s.t, o)
	s.write(100)
	s.prometheus = startPrometheus(s.t, s.program, s.rig)
	s.started()
	s.prometheus.loadRules()
}

func (s *stage) blame(node string) { s.culprit = fmt.Sprintf("instance=%q", s.node(node).HTTP) }

func (s *stage) tern(format string, args ...any) *process {
	return tern(s.t, append([]string{"--cluster", s.ManifestPath()}, strings.Fields(fmt.Sprintf(format, args...))...)...)
}

// keep makes a request five times a second until the scenario ends, whether or not it fails.
func (s *stage) keep(request func(context.Context) error) {
	var running sync.WaitGroup
	s.Cleanup(running.Wait)
	running.Go(func() {
		for ; s.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
			_ = request(ctx)
			cancel()
		}
	})
}

func (s *stage) rewriteRows(ctx context.Context) error { return s.writeRows(ctx, 0, 10) }

// healthyDrain retires a server and a storage node, under load. The second takes longer than any rule waits, since all of
// 16 MB goes to one node. As in a drain of real size, no one file or log segment takes long: the count of repairs would stand still.
func healthyDrain(s *stage) {
	const tables, tableBytes = 32, 500_000
	s.start(local.Options{Servers: 2, Stores: 4, StoreArgs: []string{"--repair-rate=256KiB"}, ServerArgs: []string{"--log-bytes=16MiB"}})
	s.tern("drain store-4").succeeds()
	for i := range tables {
		s.storeTable(i, noise(i, tableBytes))
	}
	s.must(s.client.Flush(s.ctx, rigTable)) // Or its rows would keep the logs, which would be copied too.
	s.keep(s.rewriteRows)
	s.keep(s.peek)
	s.prometheus.awaitQuiet()
	s.retire("server-2")
	s.prometheus.await(fmt.Sprint("tern_cluster_repairs offset ", shorten(30*time.Minute)))
	s.tern("drain store-4 --cancel").succeeds()
	s.retire("store-1")
	s.prometheus.await(fmt.Sprintf("max_over_time(min_over_time(tern_cluster_repairs[%v])[1h:1s]) > 0", shorten(40*time.Minute)))
	s.prometheus.awaitQuiet()
	s.verify()
	for i := range tables {
		row, err := s.client.Table(fmt.Sprint("t", i)).Get(s.ctx, []byte("k"))
		s.must(err)
		if value, _ := row.Value("f", nil); !bytes.Equal(value, noise(i, tableBytes)) {
			s.Errorf("table t%d has the wrong value", i)
		}
	}
}

// storeTable makes the nth of some tables that each have one cell, in a file of its own.
func (s *stage) storeTable(n int, value []byte) {
	table := fmt.Sprint("t", n)
	s.must(s.client.CreateTable(s.ctx, api.Schema{Name: table, Families: []api.Family{{Name: "f"}}}))
	s.await("a write goes through", func() error {
		return s.client.Table(table).Apply(s.ctx, []byte("k"), api.Put("f", nil, 1000, value))
	})
	s.must(s.client.Flush(s.ctx, table))
}

func (s *stage) retire(node string) {
	began := time.Now()
	s.tern("drain %s", node).succeeds()
	s.Logf("%s was drained in %.0f s", node, time.Since(began).Seconds())
	s.prometheus.remove("tern", s.node(node).HTTP)
	s.signal(syscall.SIGTERM, node)
	eventually(s.t, node+" has stopped", func() bool { return s.Signal(node, syscall.Signal(0)) != nil })
}

func masterDies(s *stage) func() {
	s.start(local.Options{})
	return func() {
		s.kill("master-1")
		// The server still answers scrapes, so only its own metrics can say that it is of no use.
		s.prometheus.await(fmt.Sprintf(`ALERTS{alertname="TernNodeDown", alertstate="firing", instance=%q}`, s.node("server-1").HTTP))
	}
}

// B237.
func serverDiesWithItsLog(s *stage) func() {
	s.start(local.Options{Servers: 2})
	return func() {
		tablets, err := s.client.Tablets(s.ctx, rigTable)
		s.must(err)
		s.kill("store-1", "store-2", tablets[0].Server)
	}
}

func serverKeepsDying(s *stage) func() {
	s.start(local.Options{})
	return func() {
		for range 3 {
			s.restart("server-1")
		}
	}
}

// Prometheus is paused, so that the election and the fences fall between two scrapes, as they do at the usual intervals.
func serversDieWithTheLeader(s *stage) func() {
	s.start(local.Options{Masters: 3, Servers: 3})
	return func() {
		s.must(s.prometheus.server.Cmd.Process.Signal(syscall.SIGSTOP))
		s.kill(s.status().Leader, "server-1", "server-2", "server-3")
		s.await("another leader has fenced them", func() error {
			var all string
			for _, master := range s.WithRole(local.Master) {
				_, metrics := httpGet(master.HTTP, "/metrics")
				all += metrics
			}
			return lacks(all, []string{"tern_master_fences_total 3"})
		})
		s.must(s.prometheus.server.Cmd.Process.Signal(syscall.SIGCONT))
	}
}

// As on a disk of real size, the reserve is an eighth, and no file is a large part of the whole.
func diskFills(s *stage) func() {
	s.start(local.Options{PerNode: map[string]local.NodeOptions{"store-1": {Args: []string{"--capacity=64MiB"}}}})
	s.blame("store-1")
	return func() {
		var megabyte []byte
		for i := range 1000 {
			megabyte = append(megabyte, rowValue(i)...)
		}
		for i := range 70 {
			s.storeTable(i, megabyte)
		}
	}
}

func diskFailsWrites(s *stage) func() {
	s.start(local.Options{})
	s.blame("store-1")
	s.keep(s.rewriteRows)
	return func() {
		s.must(unix.Prlimit(s.node("store-1").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 64 << 10, Max: unix.RLIM_INFINITY}, nil))
	}
}

func filesAreDamaged(s *stage) func() {
	s.start(local.Options{})
	s.store(1)
	s.keep(s.peek)
	return func() {
		s.kill("server-1") // Its cache is sound.
		for _, store := range s.names(local.Store) {
			s.harm(store, ".sorted", func(data []byte) []byte {
				if len(data) < 100_000 { // The catalog's.
					return data
				}
				return flipBits(data)
			})
		}
		s.restart("server-1")
	}
}

func storeReturnsEmpty(s *stage) func() {
	s.start(local.Options{})
	s.culprit = `store="store-1"`
	return func() {
		s.kill("store-1")
		s.must(os.RemoveAll(s.node("store-1").Dir))
		s.relaunch("store-1")
	}
}

func disksAreSlow(s *stage) func() {
	s.start(local.Options{})
	s.keep(s.rewriteRows)
	return func() {
		for _, store := range s.names(local.Store) {
			s.inject(store, "delay_enter=1100ms")
		}
	}
}

func storeIsLost(s *stage) func() {
	s.start(local.Options{})
	s.store(1)
	return func() {
		s.kill("store-1")
		s.await("store-1 is declared lost", func() error { return s.client.ForgetStore(s.ctx, "store-1") })
	}
}

// Flushes and merges make the number of files that lack a copy rise and fall.
func storeIsLostUnderLoad(s *stage) func() {
	lose := storeIsLost(s)
	return func() {
		lose()
		s.keep(func(ctx context.Context) error {
			time.Sleep(time.Second)
			return errors.Join(s.rewriteRows(ctx), s.client.Flush(ctx, rigTable))
		})
	}
}

func mergesFallBehind(s *stage) func() {
	s.start(local.Options{})
	s.keep(s.rewriteRows)
	return func() {
		s.tern("settings --compaction-rate 1KiB").succeeds()
		s.keep(func(ctx context.Context) error { return s.writeRows(ctx, 0, 500) })
		s.keep(func(ctx context.Context) error { return s.client.Flush(ctx, rigTable) })
	}
}

func flushesFail(s *stage) func() {
	bucket := s3test.Start(s.t)
	s.start(local.Options{Bucket: bucket.URL + "/files", ServerArgs: []string{"--log-bytes=16MiB"}})
	s.blame("server-1")
	return func() {
		bucket.Set(s3test.Drop)
		s.keep(func(ctx context.Context) error { return s.writeRows(ctx, 0, 1000) })
	}
}

func offsiteBucketFails(s *stage) func() {
	bucket := s3test.Start(s.t)
	s.start(local.Options{})
	s.tern("offsite start %s/far --every 5s", bucket.URL).succeeds()
	s.prometheus.await("tern_offsite_age_seconds < Inf")
	return func() { bucket.Set(s3test.Drop) }
}

func streamStalls(s *stage) func() {
	fault := serverDiesWithItsLog(s)
	s.tern("stream enable %s", rigTable).succeeds()
	s.prometheus.await("tern_streams == 1")
	return fault
}

func followerDies(s *stage) func() {
	s.needRoom(8 << 30)
	dir, err := os.MkdirTemp(memoryDisk, "tern-alerts-")
	must(s.t, err)
	s.t.Cleanup(func() { must(s.t, os.RemoveAll(dir)) })
	source := startRig(s.t, local.Options{Dir: dir, Servers: 1})
	source.must(source.client.CreateTable(source.ctx, api.Schema{Name: "followed"}))
	source.must(source.client.EnableStream(source.ctx, "followed", 0))
	s.start(local.Options{})
	follower := s.tern("follow followed --source %s", dir)
	s.prometheus.await("tern_replicas == 1 and tern_replicas_seeding == 0")
	return func() { follower.Kill() }
}

// The quota cannot be set, and to fill it through etcd would take minutes. So the database grows while its master is stopped.
func etcdFills(s *stage) func() {
	s.start(local.Options{})
	s.blame("master-1")
	return func() {
		s.kill("master-1")
		db, err := bbolt.Open(filepath.Join(s.node("master-1").Dir, "etcd", "member", "snap", "db"), 0o600, nil)
		s.must(err)
		ballast := make([]byte, 33<<20)
		for i := range 100 {
			s.must(db.Update(func(tx *bbolt.Tx) error {
				bucket, err := tx.CreateBucket(fmt.Append(nil, "ballast", i))
				if err != nil {
					return err
				}
				return bucket.Put([]byte("ballast"), ballast)
			}))
		}
		s.must(db.Close())
		s.restart("master-1")
	}
}

func certificateRunsOut(s *stage) func() {
	s.start(local.Options{Secure: true})
	return func() { tern(s.t, "certs", "localhost", "--days=7", "--dir", filepath.Dir(s.CA)).succeeds() }
}

// A test cannot set the machine's clock. To the nodes it is the same if their records fall behind.
func clocksLeap(s *stage) func() {
	s.start(local.Options{})
	return func() {
		s.cutPower()
		backdate(s.t, s.node("master-1").Argv, 365*24*time.Hour)
		s.relaunch(s.names(local.Master, local.Store, local.Server)...)
	}
}

// feed is a mosquitto, which with no settings listens only on loopback, and the bridge from it to a stage.
type feed struct {
	*stage
	port, http     string
	broker, bridge *process
}

func (s *stage) startBroker() *feed {
	mosquitto, addr := installed(s.t, "/usr/sbin", "mosquitto"), testkit.Addr(s.t)
	f := &feed{stage: s, http: testkit.Addr(s.t)}
	_, f.port, _ = net.SplitHostPort(addr)
	f.broker = start(s.t, "/", nil, mosquitto, "-p", f.port)
	eventually(s.t, "the broker runs", func() bool { return strings.Contains(f.broker.Stderr.String(), " running\n") })
	s.start(local.Options{})
	s.tern("table create readings r").succeeds()
	s.culprit = fmt.Sprintf("instance=%q", f.http)
	return f
}

func (f *feed) startBridge() {
	f.bridge = f.tern("ingest mqtt readings --topic fleet/{device} --key {device}#{time} --broker tcp://127.0.0.1:%s --http %s", f.port, f.http)
	f.awaitMetric("tern_ingest_broker_up 1")
	f.publishReading()
	f.awaitMetric("tern_ingest_written_total 1")
}

func (s *stage) startFeed() *feed {
	f := s.startBroker()
	f.startBridge()
	s.prometheus.add("tern-ingest", f.http)
	return f
}

func (f *feed) awaitMetric(line string) {
	f.await("the bridge has "+line, func() error {
		_, metrics := httpGet(f.http, "/metrics")
		return lacks(metrics, []string{line})
	})
}

func (f *feed) publish(message string) {
	start(f.t, "/", nil, installed(f.t, "/usr/bin", "mosquitto_pub"), "-h", "127.0.0.1", "-p", f.port, "-q", "1", "-t", "fleet/truck-7", "-m", message).succeeds()
}

func (f *feed) publishReading() {
	f.publish(fmt.Sprintf(`{"time": %q, "speed": 61}`, time.Now().Format(time.RFC3339)))
}

func bridgeDies(s *stage) func() { return s.startFeed().bridge.Kill }
func brokerDies(s *stage) func() { return s.startFeed().broker.Kill }

func bridgeWaits(s *stage) func() {
	f := s.startFeed()
	return func() {
		s.kill("server-1")
		f.publishReading()
	}
}

func badMessageArrives(s *stage) func() {
	f := s.startFeed()
	return func() { f.publish("not JSON") }
}

func badMessageComesFirst(s *stage) func() {
	f := s.startBroker()
	return func() {
		f.startBridge()
		f.publish("not JSON")
		f.awaitMetric(`tern_ingest_set_aside_total{reason="bad"} 1`)
		s.prometheus.add("tern-ingest", f.http)
	}
}
