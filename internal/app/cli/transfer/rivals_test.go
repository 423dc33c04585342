package transfer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// B322. The progress files say that all the imports began in one millisecond.
func TestBugImportsThatBeginTogetherOverwriteNothingOfEachOther(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	job.Resume = true
	for _, lines := range []int{2500, 1, 2500} {
		im := &Import{Job: job, Timestamp: tern.ServerTime}
		testkit.Check(t, im.save(checkpoint{Version: checkpointVersion, Job: im.job(), Timestamp: nine}))
		testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\n"+strings.Repeat("k,1\n", lines))))
	}
	testkit.Equal(t, "the cells", len(r.cells("t")), 5001)
}

// B319.
func TestBugASecondExportLeavesTheFirstsFileAlone(t *testing.T) {
	r := newRig(t)
	for _, format := range []Format{CSV, Parquet} {
		path, second := filepath.Join(t.TempDir(), "out"), &Export{Job: r.job(string(format), format), Workers: 1}
		first, err := lockPartial(path)
		testkit.Check(t, err)
		_, err = first.WriteString("the first's")
		testkit.Check(t, err)
		err = second.ToFile(t.Context(), path)
		if left, _ := os.ReadFile(first.Name()); !strings.Contains(fmt.Sprint(err), "another export") || string(left) != "the first's" {
			t.Errorf("%s: the second gave %v, and left %q", format, err, left)
		}
		testkit.Check(t, first.Close())
		testkit.Check(t, second.ToFile(t.Context(), path))
	}
}

// B342.
func TestBugAnImportThatRunsCannotBeResumed(t *testing.T) {
	r := newRig(t)
	const text = "key,f:v\na,1\n"
	first := &Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime}
	second := &Import{Job: first.Job, Timestamp: tern.ServerTime}
	second.Resume = true
	testkit.Check(t, first.Run(t.Context(), io.MultiReader(strings.NewReader(text), after(func() {
		if _, err := r.importText(second, text); !strings.Contains(fmt.Sprint(err), "another import") {
			t.Errorf("the second gave %v", err)
		}
	}))))
	left, _ := filepath.Glob(first.ProgressFile + "*")
	testkit.Equal(t, "the files that are left", len(left), 0)
}

// B343. The progress files say that both streams were read in one millisecond. Each is then sent again, as after a kill.
func TestBugStreamsOverwriteNothingOfEachOtherAndResumeAsTheyBegan(t *testing.T) {
	r := newRig(t)
	const lines = 50
	job, text := r.job("t", CSV), "key,f:v\n"+strings.Repeat("k,1\n", lines)
	job.Resume = true
	for i := range 2 {
		im := &Import{Job: job, Timestamp: tern.ServerTime, Stream: true, Pipe: true}
		begun := checkpoint{Version: checkpointVersion, Job: im.job(), Stamps: []stamp{{Bytes: int64(len(text)), Timestamp: nine}}}
		testkit.Check(t, im.save(begun))
		if _, err := r.importText(im, text+"k"); err == nil {
			t.Fatal("it did not break off")
		}
		ended, err := im.load(t.Context(), begun)
		testkit.Check(t, err)
		begun.Reserved = ended.Reserved
		testkit.Check(t, im.save(begun))
		_, err = r.importText(im, text)
		testkit.Check(t, err)
		testkit.Equal(t, "the cells", len(r.cells("t")), (i+1)*lines)
	}
}

// B351.
func TestBugAnImportNeedsNoMaster(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime}
	testkit.Equal(t, "the cells", len(r.cells("t")), 0)
	for _, master := range r.cluster.Masters {
		master.Kill()
	}
	_, err := r.importText(im, "key,f:v\na,1\n")
	testkit.Check(t, err)
	testkit.Equal(t, "the cells", len(r.cells("t")), 1)
}

// B366. Other imports have reserved the coming second. The last input breaks off.
func TestBugAPutAfterAnImportIsTheNewestVersion(t *testing.T) {
	r := newRig(t)
	const text = "key,f:v\nk,1\nk,2\n"
	for i, text := range []string{text, text, text + "k"} {
		im := &Import{Job: r.job(fmt.Sprint("t", i), CSV), Timestamp: tern.ServerTime, Stream: i > 0, Pipe: i > 0}
		_, err := r.client.ReserveTimestamps(t.Context(), im.Table, []tern.TimeSpan{{From: int64(im.firstTimestamp()), Micros: 1e6}})
		testkit.Check(t, err)
		_, err = r.importText(im, text)
		testkit.Equal(t, "that it broke off", err != nil, i == 2)
		table := r.client.Table(im.Table)
		testkit.Check(t, table.Apply(t.Context(), []byte("k"), tern.Put("f", []byte("v"), tern.ServerTime, []byte("corrected"))))
		row, err := table.Get(t.Context(), []byte("k"))
		testkit.Check(t, err)
		testkit.Equal(t, "the newest value", string(row.Cells[0].Value), "corrected")
	}
}

// B366. Others would have to wait for the rest to pass.
func TestBugAnImportReservesOnlyTheMillisecondsThatItUses(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime}
	im.Resume = true
	testkit.Check(t, im.save(checkpoint{Version: checkpointVersion, Job: im.job(), Timestamp: nine}))
	testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\n"+strings.Repeat("k,1\n", 4500))))
	starts, err := r.client.ReserveTimestamps(t.Context(), "t", []tern.TimeSpan{{From: int64(nine), Micros: 1}})
	testkit.Check(t, err)
	testkit.Equal(t, "the microseconds reserved", starts[0]-int64(nine), 5000)
}

// B396. The progress files say that all the imports began in one millisecond.
func TestBugImportsOverwriteNothingAcrossAChangeOfTheCatalogsServer(t *testing.T) {
	r := rigWith(t, clustertest.Options{Servers: 1})
	job, began := r.job("t", CSV), tern.At(time.Now().Truncate(time.Millisecond))
	job.Resume = true
	for i, leave := range []func(){r.cluster.Servers[0].Stop, func() { r.cluster.KillServer(1) }, nil} {
		im := &Import{Job: job, Timestamp: tern.ServerTime}
		testkit.Check(t, im.save(checkpoint{Version: checkpointVersion, Job: im.job(), Timestamp: began}))
		testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\n"+strings.Repeat("k,1\n", 100))))
		testkit.Equal(t, "the cells", len(r.cells("t")), (i+1)*100)
		if leave != nil {
			r.cluster.StartServer()
			leave()
		}
	}
}

// offsetClock is that of a cluster from which the importer's differs.
type offsetClock struct {
	clock.Machine
	by time.Duration
}

func (c offsetClock) Wall() int64 { return c.Machine.Wall() + c.by.Microseconds() }

// B397.
func TestBugAnImportFallsBetweenThePutsAroundItWhateverItsClock(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, -time.Second, time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			r := rigWith(t, clustertest.Options{Clock: offsetClock{clock.OrProcess(nil), by}})
			for _, stream := range []bool{false, true} {
				im := &Import{Job: r.job(fmt.Sprint(stream), CSV), Timestamp: tern.ServerTime, Stream: stream}
				table := r.client.Table(im.Table)
				put := func(value string) {
					time.Sleep(2 * time.Millisecond)
					testkit.Check(t, table.Apply(t.Context(), []byte("k"), tern.Put("f", []byte("v"), tern.ServerTime, []byte(value))))
					time.Sleep(2 * time.Millisecond)
				}
				put("before")
				testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\nk,imported\n")))
				put("after")
				row, err := table.Get(t.Context(), []byte("k"))
				testkit.Check(t, err)
				var values []string
				for _, c := range row.Cells {
					values = append(values, string(c.Value))
				}
				testkit.Equal(t, "the versions", strings.Join(values, " "), "after imported before")
			}
		})
	}
}

// B1065. The servers' clocks all count as right. Each has one row, so some row's is ahead of the catalog's server, or behind.
func TestBugAnImportFallsBetweenThePutsOfServersWhoseClocksDiffer(t *testing.T) {
	var lead time.Duration
	r := rigWith(t, clustertest.Options{ServerClock: func() clock.Machine {
		lead += 300 * time.Millisecond
		return offsetClock{clock.OrProcess(nil), lead}
	}})
	rows := [][]byte{[]byte("a"), []byte("b"), []byte("c")}
	for _, stream := range []bool{false, true} {
		im := &Import{Job: r.job(fmt.Sprint(stream), CSV, rows[1:]...), Timestamp: tern.ServerTime, Stream: stream}
		put := func(value string) {
			time.Sleep(2 * time.Millisecond)
			for _, row := range rows {
				testkit.Check(t, r.client.Table(im.Table).Apply(t.Context(), row, tern.Put("f", []byte("v"), tern.ServerTime, []byte(value))))
			}
			time.Sleep(2 * time.Millisecond)
		}
		put("before")
		testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\na,imported\nb,imported\nc,imported\n")))
		put("after")
		var values string
		for _, c := range r.cells(im.Table) {
			values += c[strings.Index(c, "="):]
		}
		testkit.Equal(t, "the versions", values, strings.Repeat("=after=imported=before", len(rows)))
	}
}

// B1065. The server that has stamped a put by a fast clock cannot be asked for its time.
func TestBugAnImportFollowsThePutOfAServerThatItCannotAsk(t *testing.T) {
	for _, fate := range []string{"stopped", "killed", "killed and still listed"} {
		t.Run(fate, func(t *testing.T) {
			var lead time.Duration
			r := rigWith(t, clustertest.Options{LeaseTTL: time.Minute, ServerClock: func() clock.Machine { return offsetClock{clock.OrProcess(nil), lead} }})
			im, row := &Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime}, []byte("a")
			lead = 1500 * time.Millisecond
			fast := r.cluster.StartServer()
			testkit.Check(t, backoff.Until(t.Context(), func() error { return r.client.Move(t.Context(), "t", row, fast.Name) }))
			put := func(value string) {
				testkit.Check(t, r.client.Table("t").Apply(t.Context(), row, tern.Put("f", []byte("v"), tern.ServerTime, []byte(value))))
			}
			put("before")
			switch fate {
			case "stopped":
				fast.Stop()
			case "killed":
				fast.Kill()
			default:
				r.cluster.Masters[0].Kill()
				fast.Kill()
				slowest, fastest, err := r.client.TimeBounds(t.Context())
				testkit.Check(t, err)
				testkit.Equal(t, "the width of the bounds", (time.Duration(fastest-slowest) * time.Microsecond).Round(time.Millisecond), 2*clock.MaxLead)
				return
			}
			testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\na,imported\n")))
			time.Sleep(2 * time.Millisecond)
			put("after")
			var values string
			for _, c := range r.cells("t") {
				values += c[strings.Index(c, "="):]
			}
			testkit.Equal(t, "the versions", values, "=after=imported=before")
		})
	}
}

// B1231. An earlier run chose its timestamp while the bounds were wide, and was killed before that time came.
func TestBugAResumedImportOutranksALaterPut(t *testing.T) {
	r := newRig(t)
	im := &Import{Job: r.job("t", CSV), Timestamp: tern.ServerTime}
	earlier, err := im.load(t.Context(), checkpoint{Job: im.job()})
	testkit.Check(t, err)
	now, err := r.client.Time(t.Context())
	testkit.Check(t, err)
	earlier.Timestamp = now/1000*1000 + tern.Timestamp(clock.MaxLead.Microseconds())
	testkit.Check(t, im.save(earlier))
	im.Resume = true
	testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\na,imported\n")))
	time.Sleep(2 * time.Millisecond)
	testkit.Check(t, r.client.Table("t").Put(t.Context(), []byte("a"), "f", []byte("v"), []byte("later")))
	cells := r.cells("t")
	testkit.Equal(t, fmt.Sprint("the put is the newer of ", cells), len(cells) == 2 && strings.HasSuffix(cells[0], "=later"), true)
}

// B1232. No master leads, so a server that has died stays listed.
func TestBugWideBoundsMoveTheTimeByWhichLinesAreJudged(t *testing.T) {
	r := rigWith(t, clustertest.Options{LeaseTTL: time.Minute})
	r.job("t", CSV)
	extra := r.cluster.StartServer()
	testkit.Check(t, backoff.Until(t.Context(), func() error { return r.client.Move(t.Context(), "t", []byte("a"), extra.Name) }))
	relay := func(of string) error {
		_, err := wire.ClusterTime.Call(t.Context(), r.cluster.Stores.Pool, extra.Addr, &wire.TimeRequest{Of: of})
		return err
	}
	testkit.Check(t, relay(r.cluster.Servers[0].Addr))
	testkit.Equal(t, "a request for a node that is no server is refused", errs.Is(relay(r.cluster.Masters[0].Addr), errs.NotFound), true)

	r.cluster.Masters[0].Kill()
	extra.Kill()
	var c clusterClock
	testkit.Check(t, c.follow(t.Context(), r.client, true))
	judgedBy := c.now()
	now, err := r.client.Time(t.Context())
	testkit.Check(t, err)
	testkit.Equal(t, "lines are judged by no later time than the server's", judgedBy <= now+tern.Timestamp(time.Second.Microseconds()), true)
	testkit.Equal(t, "the bounds are wide", c.choose() > judgedBy+tern.Timestamp(time.Second.Microseconds()), true)
}

// B420. The other export's progress is in another file, so its fresh start leaves the first's.
func TestBugAnExportResumesNoFileThatAnotherHasWritten(t *testing.T) {
	r := newRig(t)
	ex, path := &Export{Job: r.job("t", CSV), Workers: 1}, filepath.Join(t.TempDir(), "out")
	testkit.Check(t, r.client.Table("t").Apply(t.Context(), []byte("mine"), tern.Put("f", nil, 1, nil)))
	var own strings.Builder
	begun, err := ex.load(t.Context(), ex.fresh())
	testkit.Check(t, err)
	testkit.Check(t, ex.run(t.Context(), &own, begun, []*keys.Range{{}}, ex.save))
	ex.Resume = true
	testkit.Check(t, os.WriteFile(path+".partial", []byte(strings.Replace(own.String(), "mine", "another's", 1)), 0o600))
	if err := ex.ToFile(t.Context(), path); !strings.Contains(fmt.Sprint(err), "not what the earlier run wrote") {
		t.Fatalf("it gave %v", err)
	}
	testkit.Check(t, os.WriteFile(path+".partial", []byte(own.String()+"torn"), 0o600))
	testkit.Check(t, ex.ToFile(t.Context(), path))
}

// B490. The progress of 0.1.0 has no checksum.
func TestBugAnExportWithNoChecksumIsResumedTwice(t *testing.T) {
	r := newRig(t)
	ex, path := &Export{Job: r.job("t", CSV), Workers: 1}, filepath.Join(t.TempDir(), "out")
	testkit.Check(t, r.client.Table("t").Apply(t.Context(), []byte("k"), tern.Put("f", nil, 1, nil)))
	begun, err := ex.load(t.Context(), ex.fresh())
	testkit.Check(t, err)
	begun.Bytes, ex.Resume = int64(len(cellHeader+"\n")), true
	testkit.Check(t, os.WriteFile(path+".partial", []byte(cellHeader+"\n"), 0o600))
	file, err := lockPartial(path)
	testkit.Check(t, err)
	testkit.Check(t, ex.checkPartial(file, &begun))
	testkit.Check(t, ex.run(t.Context(), file, begun, []*keys.Range{{}}, ex.save))
	closePartial(file)

	testkit.Check(t, ex.ToFile(t.Context(), path))
	whole, err := os.ReadFile(path)
	testkit.Check(t, err)
	testkit.Equal(t, "the file", string(whole), cellHeader+"\nk,f,,1,\n")
}
