package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestFailingDiskIsLeftOut(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	limitFiles := func(bytes uint64) { // Writes beyond that fail. The node's log stays shorter.
		r.must(unix.Prlimit(r.node("store-1").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limitFiles(64 << 10)
	r.must(r.tryWrite(r.ctx, 500))
	r.awaitNote("store-1 has a failing disk", "file too large")
	contains(t, "its log", r.logOf("store-1"), "the disk is failing")
	r.store(1)
	limitFiles(unix.RLIM_INFINITY)
	r.awaitSound()
	r.kill("store-2", "server-1", "server-2")
	r.verify()
}

// inject has strace tamper with a node's syncs.
func (r *rig) inject(name, tampering string) {
	const calls = "fdatasync,fsync,sync_file_range"
	strace := exec.Command("strace", "-fqq", "-o/dev/null", "-etrace="+calls, "-einject="+calls+":"+tampering, fmt.Sprint("-p", r.node(name).PID))
	if strace.Err != nil {
		r.Skip(strace.Err)
	}
	tracer := testkit.Start(r, strace)
	testkit.Eventually(r, timeout, "strace has attached", func() bool {
		if !tracer.Running() {
			r.Skipf("strace may not attach to a process: %s", &tracer.Stderr)
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.node(name).PID))
		r.must(err)
		return !strings.Contains(string(status), "TracerPid:\t0\n")
	})
}

// BenchmarkStall times writes that are sent on a schedule, 20 MB a second, for some
// seconds before and after one storage node goes bad. Run it with -benchtime 1x.
func BenchmarkStall(b *testing.B) {
	faults := []struct {
		name   string
		strike func(*rig)
	}{
		{"none", func(*rig) {}},
		{"dead", func(r *rig) { r.signal(syscall.SIGKILL, "store-2") }},
		{"frozen", func(r *rig) { r.signal(syscall.SIGSTOP, "store-2") }},
		{"slow", func(r *rig) { r.inject("store-2", "delay_enter=500ms") }},
		{"failing", func(r *rig) { r.inject("store-2", "error=EIO") }},
	}
	for _, stores := range []int{3, 5} {
		for _, fault := range faults {
			b.Run(fmt.Sprint(fault.name, "-of-", stores), func(b *testing.B) {
				r := newRig(b, local.Options{Stores: stores, ServerArgs: []string{"--buffer-bytes=32MiB", "--log-bytes=128MiB"}})
				before := r.timeWrites(2 * time.Second)
				fault.strike(r)
				after := r.timeWrites(10 * time.Second)
				b.ReportMetric(before[len(before)-1], "before-max-ms")
				b.ReportMetric(after[len(after)*99/100], "p99-ms")
				b.ReportMetric(after[len(after)-1], "max-ms")
				b.ReportMetric(float64(r.sortedBytes("store-1"))/1e6, "MB-flushed")
				b.Log(r.status().Notes)
				r.verify()
			})
		}
	}
}

// timeWrites returns, in order, the milliseconds from when each write was due to its answer.
func (r *rig) timeWrites(span time.Duration) []float64 {
	const every, rows = time.Millisecond, 20
	took, began := make([]float64, span/every), time.Now()
	var writes sync.WaitGroup
	for i := range took {
		due, from := began.Add(time.Duration(i)*every), r.rows
		time.Sleep(time.Until(due))
		r.rows += rows
		writes.Go(func() {
			if err := r.writeRows(r.ctx, from, rows); err != nil {
				r.Error(err)
			}
			took[i] = time.Since(due).Seconds() * 1000
		})
	}
	writes.Wait()
	slices.Sort(took)
	return took
}

// BenchmarkStallOfMaster is BenchmarkStall for masters, each of three in turn, since
// etcd has a leader of its own. The logs are short, so that they roll meanwhile.
func BenchmarkStallOfMaster(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, local.Options{Masters: 3, ServerArgs: []string{"--log-bytes=32MiB"}})
			r.timeWrites(time.Second)
			for _, master := range r.names(local.Master) {
				time.AfterFunc(time.Second, func() { _ = r.Signal(master, signal) })
				after := r.timeWrites(16 * time.Second) // Past the end of its lease, and of gRPC's timeout.
				b.ReportMetric(after[len(after)*99/100], master+"-p99-ms")
				b.ReportMetric(after[len(after)-1], master+"-max-ms")
				r.kill(master)
				r.restart(master)
				time.Sleep(3 * time.Second) // Until all use it again.
			}
		})
	}
}

// BenchmarkRebuild times writes while a node's share of a gigabyte is being rebuilt.
func BenchmarkRebuild(b *testing.B) {
	for _, rate := range []string{"64MiB", "64GiB"} {
		b.Run(rate, func(b *testing.B) {
			r := newRig(b, local.Options{
				Stores: 6, StoreArgs: []string{"--repair-rate", rate}, ServerArgs: []string{"--buffer-bytes=64MiB", "--log-bytes=128MiB"},
			})
			r.write(1_000_000)
			r.must(r.client.Flush(r.ctx, rigTable))
			r.kill("store-2")
			b.ReportMetric(float64(r.sortedBytes("store-2"))/1e6, "MB-lost")
			r.must(r.client.ForgetStore(r.ctx, "store-2"))
			began, rebuilt := time.Now(), make(chan time.Duration)
			go func() {
				for s, err := r.client.Status(r.ctx); err == nil && len(s.Stores) == 6; s, err = r.client.Status(r.ctx) {
					time.Sleep(100 * time.Millisecond)
				}
				rebuilt <- time.Since(began)
			}()
			during := r.timeWrites(3 * time.Second)
			b.ReportMetric((<-rebuilt).Seconds(), "rebuilt-s")
			b.ReportMetric(during[len(during)*99/100], "p99-ms")
			b.ReportMetric(during[len(during)-1], "max-ms")
		})
	}
}

// BenchmarkRebuildOfManyFiles checks the repair time of docs/operating/sizing.md, which is for
// volumes of so many files that no one of them matters.
func BenchmarkRebuildOfManyFiles(b *testing.B) {
	const stores, tables, files, fileBytes = 24, 100, 8, 1 << 20
	r := newRig(b, local.Options{Stores: stores, StoreArgs: []string{"--repair-rate", "1MiB"}})
	value := make([]byte, fileBytes)
	for i := range tables {
		name := fmt.Sprint("t", i)
		r.must(r.client.CreateTable(r.ctx, api.Schema{Name: name, Families: []api.Family{{Name: "f"}}}))
		for row := range byte(files) {
			_, _ = rand.NewChaCha8([32]byte{byte(i), row}).Read(value)
			r.must(r.client.Table(name).Apply(r.ctx, []byte{row}, api.Put("f", nil, 0, value)))
			r.must(r.client.Flush(r.ctx, name))
		}
	}
	time.Sleep(2 * time.Second) // For the logs to be trimmed.
	r.kill("store-2")
	byVolume := map[string]float64{}
	for name, size := range r.filesOf("store-2", ".sorted") {
		volume, _, _ := strings.Cut(filepath.Base(name), "-")
		byVolume[volume] += float64(size) / 1e6
	}
	b.ReportMetric(slices.Max(slices.Collect(maps.Values(byVolume))), "MB-in-largest-volume")
	b.ReportMetric(float64(r.sortedBytes("store-2"))/1e6, "MB-lost")
	r.must(r.client.ForgetStore(r.ctx, "store-2"))
	began := time.Now()
	for s, err := r.client.Status(r.ctx); err != nil || len(s.Stores) == stores; s, err = r.client.Status(r.ctx) {
		r.must(err)
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(time.Since(began).Seconds(), "rebuilt-s")
}
