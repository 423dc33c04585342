package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// streamScene is a stage whose owner has all of the streamed table.
type streamScene struct {
	*streamed
	st    *stage
	table *tern.Table
	dice  *rand.Rand
}

func (st *stage) newStreamScene() *streamScene {
	s := &streamScene{streamed: st.newStreamed(new(tally)), st: st, dice: rand.New(rand.NewPCG(st.seed, 63))}
	s.table = s.newClient()
	s.moveAllTo(st.owner)
	return s
}

// onStreamScene runs a scenario in which the stream has been enabled.
func onStreamScene(t *testing.T, keep time.Duration, scenario func(*streamScene)) {
	onStage(t, calm(), func(st *stage) {
		s := st.newStreamScene()
		s.must(s.enable(s.within(serviceLimit), keep))
		scenario(s)
	})
}

func (s *streamScene) moveAllTo(server *node) {
	for _, key := range []string{"a", "b", "d"} {
		s.eventually(serviceLimit, func(ctx context.Context) error { return s.admin.Move(ctx, streamedTable, []byte(key), server.Name) })
	}
}

func (s *streamScene) writeSome() {
	for range 8 {
		s.write(s.within(serviceLimit), s.table, s.dice)
	}
}

// refusal returns the error that ends a read from a bookmark.
func (tr *trial) refusal(table string, from tern.Bookmark) error {
	for page, err := range tr.admin.Table(table).Changes(tr.within(serviceLimit), from, tern.UntilNow()) {
		if err != nil {
			return err
		}
		for change := range page.All() {
			return fmt.Errorf("it has read %+v", change)
		}
	}
	return nil
}

func (tr *trial) requireRefusal(table string, from tern.Bookmark, kind error, text string) {
	tr.t.Helper()
	if err := tr.refusal(table, from); !errors.Is(err, kind) || !strings.Contains(err.Error(), text) {
		tr.t.Errorf("a reader of %s should hear %q (%v), and hears: %v", table, text, kind, err)
	}
}

func (s *streamScene) bookmark() tern.Bookmark {
	b, err := s.table.LatestBookmark(s.within(serviceLimit))
	s.must(err)
	return b
}

func (tr *trial) hiddenTables() (names []string) {
	tables, err := tr.registry.Tables(tr.ctx)
	tr.must(err)
	for _, table := range tables {
		if table.IsHidden() {
			names = append(names, table.Name)
		}
	}
	return names
}

func (tr *trial) awaitNoHiddenTable() {
	tr.eventually(serviceLimit, func(context.Context) error {
		if left := tr.hiddenTables(); len(left) > 0 {
			return fmt.Errorf("these are left: %v", left)
		}
		return nil
	})
}

func TestAChangeIsReadWithinASecondAndAHalfAndFiveAfterAKill(t *testing.T) {
	onStreamScene(t, day, func(s *streamScene) {
		r := s.newReader("the reader")
		s.inBackground(r.follow)
		awaitRead := func(limit time.Duration) {
			time.Sleep(limit)
			r.check(s.tick())
		}
		for range 5 {
			s.writeSome()
			awaitRead(1500 * time.Millisecond)
		}
		s.writeSome()
		defer s.st.owner.kill()()
		awaitRead(5 * time.Second)
	})
}

func TestAReaderThatIsTooLateGetsAnErrorAndNoGap(t *testing.T) {
	onStreamScene(t, wire.MinKeep, func(s *streamScene) {
		steady, first := s.newReader("the steady reader"), s.bookmark()
		stop := s.inBackground(steady.follow)
		s.writeSome()
		time.Sleep(wire.MinKeep - time.Second)
		s.verifyStream(s.newReader("a reader that is just in time"))
		time.Sleep(20 * time.Second)
		s.requireRefusal(streamedTable, first, tern.ErrChangesLost, "keeps its changes only from")
		if err := s.refusal(streamedTable, tern.Bookmark{}); err != nil {
			t.Errorf("a new reader finds more than is kept: %v", err)
		}
		time.Sleep(wire.MinKeep)
		s.writeSome()
		if stop(); !steady.awaitAll() {
			t.Error("the bookmark of a quiet table has expired, though its reader never stopped")
		}
		s.verifyStream(steady)
		if hidden := s.hiddenTables(); len(hidden) > 11 {
			t.Errorf("the hidden tables pile up: %v", hidden)
		}
	})
}

func TestNoChangeExpiresWhileTheStreamStandsStill(t *testing.T) {
	onStreamScene(t, wire.MinKeep, func(s *streamScene) {
		stop := s.st.always(world.Lose, step(nil, string(control.Publish), s.st.owner.Host))
		s.writeSome()
		time.Sleep(time.Minute)
		s.awaitNeed("the change streams have stood still")
		time.Sleep(wire.MinKeep)
		status, err := s.admin.Status(s.within(serviceLimit))
		if s.must(err); len(status.Streams) != 1 || status.Streams[0].AgeS < 120 {
			t.Errorf("the status has %+v", status.Streams)
		}
		stop()
		time.Sleep(wire.MinKeep / 2)
		s.verifyStream(s.newReader("the reader"))
	})
}

func TestABookmarkFitsOnlyItsOwnStream(t *testing.T) {
	onStreamScene(t, day, func(s *streamScene) {
		ctx, old := s.within(time.Hour), s.bookmark()
		s.writeSome()
		s.requireRefusal(notes, tern.Bookmark{}, tern.ErrPrecondition, "has no change stream")
		s.must(s.admin.EnableStream(ctx, notes, 0))
		s.requireRefusal(notes, old, tern.ErrInvalid, "is of table")
		s.must(s.admin.DisableStream(ctx, notes))

		s.must(s.admin.DisableStream(ctx, streamedTable))
		s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "has no change stream")
		s.writeSome()
		s.must(s.admin.EnableStream(ctx, streamedTable, 0))
		s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "earlier stream")
		if err := s.refusal(streamedTable, tern.Bookmark{}); err != nil {
			t.Errorf("the new stream is not empty: %v", err)
		}

		old = s.bookmark()
		s.writeSome()
		s.must(s.admin.DropTable(ctx, streamedTable))
		s.requireRefusal(streamedTable, old, tern.ErrNotFound, "no table")
		s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "no table")
		s.must(s.admin.CreateTable(ctx, tern.Schema{Name: streamedTable, Families: oneFamily}))
		s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "has no change stream")
		s.awaitNoHiddenTable()
		time.Sleep(5 * time.Second)
		for name := range s.st.count(func() { time.Sleep(5 * time.Second) }) {
			if strings.Contains(name, "/tern/round") || strings.Contains(name, "/tern/streams") {
				t.Errorf("with no stream left, this goes on: %s", name)
			}
		}
	})
}

func TestATableIsCopiedByABookmarkAndAScanWhileItIsWrittenTo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		s := st.newStreamScene()
		stop := s.inBackground(s.writer(fork(s.dice)), s.writer(fork(s.dice)))
		time.Sleep(2 * time.Second)
		s.must(s.enable(s.within(serviceLimit), day))
		whole, copier := s.newReader("the reader of all"), s.newReader("the copier")
		time.Sleep(time.Second)
		text, err := s.bookmark().MarshalText()
		s.must(err)
		copier.marks = []readerMark{{text: text}}
		cells, err := s.scan(s.within(serviceLimit))
		s.must(err)
		time.Sleep(time.Second)
		stop()
		time.Sleep(world.Lateness)
		whole.awaitAll()
		s.must(copier.read(s.within(serviceLimit), -1, tern.UntilNow()))
		copier.requireFold(cells)
	})
}

func TestAnAcceptedLossEndsEveryStreamWithAnError(t *testing.T) {
	for name, lose := range map[string]func(*streamScene){
		"the end of a log": func(s *streamScene) {
			segments := s.st.segmentsOf(s.st.rows(streamedTable)[0].Owner.Incarnation, ids.DataGroup)
			restart := s.st.owner.kill()
			s.st.zeroEverywhere(segments[len(segments)-1].File, 0)
			restart()
			time.Sleep(time.Minute)
			s.awaitNeed("the change streams have stood still")
			s.st.acceptLossesUntilServed("a")
		},
		"the masters' records": func(s *streamScene) {
			var restore []func()
			for _, n := range s.nodes() {
				restore = append(restore, n.powerOff(nil))
			}
			s.RestartEtcd(nil, func(records kv.Store) { s.must(registry.New(records).Propose(s.ctx, timeline.AcceptedLoss)) })
			all(restore...)()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStreamScene(t, day, func(s *streamScene) {
				old := s.bookmark()
				s.writeSome()
				lose(s)
				var err error
				s.admin, err = s.connect(s.within(serviceLimit)) // The first may rightly refuse a cluster that has lost its writes.
				s.must(err)
				s.awaitNeed("has ended, and may lack changes")
				s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "may lack changes")
				s.requireRefusal(streamedTable, tern.Bookmark{}, tern.ErrPrecondition, "may lack changes")
				s.awaitNoHiddenTable()

				s.writes, s.table = map[string]*streamOp{}, s.newClient()
				s.must(s.enable(s.within(serviceLimit), day))
				s.requireRefusal(streamedTable, old, tern.ErrChangesLost, "earlier stream")
				s.writeSome()
				s.newReader("the new stream's reader").awaitAll()
			})
		})
	}
}

func TestNoListAndNoCopyHasAHiddenTableOrAStream(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(sites *sites) {
		ctx, s := sites.within(time.Hour), sites.newStreamed(new(tally))
		before, err := s.admin.Status(ctx)
		s.must(err)
		s.must(s.enable(ctx, day))
		s.write(ctx, s.newClient(), rand.New(rand.NewPCG(1, 1)))
		s.newReader("the reader").awaitAll()
		hidden := s.hiddenTables()[0]
		tables, err := s.admin.ListTables(ctx)
		s.must(err)
		status, err := s.admin.Status(ctx)
		if s.must(err); len(tables) != before.Tables || status.Tables != before.Tables {
			t.Errorf("there were %d tables, and now the status counts %d of %v", before.Tables, status.Tables, tables)
		}
		_, backupErr := s.admin.CreateBackup(ctx, "never", hidden, time.Time{})
		_, getErr := s.admin.Table(hidden).Get(ctx, []byte("a"))
		for i, err := range []error{
			backupErr, getErr, s.admin.Table(hidden).Put(ctx, []byte("a"), stream.Family, nil, nil), s.admin.DropTable(ctx, hidden),
			s.admin.DropRows(ctx, hidden, tern.All()), s.admin.AlterTable(ctx, hidden, tern.DropFamily(stream.Family)), s.admin.EnableStream(ctx, hidden, 0),
		} {
			if !errors.Is(err, tern.ErrInvalid) {
				t.Errorf("call %d on a hidden table says: %v", i, err)
			}
		}

		_, err = s.admin.CreateBackup(ctx, "backup", streamedTable, time.Time{})
		s.must(err)
		s.must(s.admin.RestoreTable(ctx, "restored", "backup", tern.RestoreOptions{}))
		sites.syncCopy()
		want, err := s.scan(ctx)
		s.must(err)
		requireNoStream := func(tr *trial, name string) {
			record, err := tr.registry.Table(tr.ctx, name)
			if tr.must(err); record.Stream != 0 {
				t.Errorf("%s has a stream", name)
			}
			tr.requireRefusal(name, tern.Bookmark{}, tern.ErrPrecondition, "has no change stream")
		}
		requireNoStream(sites.trial, "restored")
		sites.destroy()

		site := sites.restore(sites.bucket, offsite.Choice{URL: sites.url})
		requireNoStream(site, streamedTable)
		got, err := (&streamed{trial: site}).scan(site.within(serviceLimit))
		if site.must(err); len(site.hiddenTables()) > 0 || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("the new site has the hidden tables %v, and the cells %v", site.hiddenTables(), got)
		}
	})
}

// runAhead raises the owner's counter, as a tablet from a server with a fast clock would, and waits until the rounds have followed.
// Only the rounds then keep a stamp above the watermark.
func (s *streamScene) runAhead(by time.Duration) {
	stored, err := s.registry.Round(s.ctx)
	s.must(err)
	streams, err := s.registry.Streams(s.ctx)
	s.must(err)
	owner := s.st.rows(streamedTable)[0].Owner
	from := max(stored.Watermark, stream.Stamp(time.Now().UnixMicro()))
	leap := control.Round{Through: from + stream.Stamp(by.Microseconds()), Layouts: []stream.Layout{streams[0].Layout()}}
	_, err = control.Publish.Call(s.ctx, s.pool, owner.Addr, &control.For[control.Round]{Incarnation: owner.Incarnation, Request: leap})
	s.must(err)
	time.Sleep(3 * time.Second)
	if stored, err = s.registry.Round(s.ctx); err != nil || stored.Watermark < leap.Through {
		s.must(errors.Join(err, fmt.Errorf("the round is %+v, and not beyond %d", stored, leap.Through)))
	}
}

// hold does something just before the next matching step, which waits for it.
func (st *stage) hold(matches func(world.Step) bool, meanwhile func()) (done <-chan struct{}) {
	ended, turn := make(chan struct{}), make(chan struct{}, 1)
	turn <- struct{}{}
	st.Intercept(func(s world.Step) world.Fate {
		if matches(s) {
			select {
			case <-turn:
				meanwhile()
				close(ended)
			default:
			}
		}
		return world.Proceed
	})
	return ended
}

func txnOn(prefix string) func(world.Step) bool {
	return func(s world.Step) bool { return s.What == "txn" && strings.HasPrefix(s.On, prefix) }
}

// The server's first stamps are below the round that is being stored. So that round must call it.
func TestAServerThatJoinsWhileARoundIsStoredIsInThatRound(t *testing.T) {
	onStreamScene(t, day, func(s *streamScene) {
		s.runAhead(time.Hour)
		restart := s.st.receiver.kill()
		time.Sleep(3 * time.Second)
		r := s.newReader("the reader")
		stop := s.inBackground(r.follow)
		proceed, storing := make(chan struct{}), make(chan struct{})
		s.st.hold(txnOn("/tern/round"), func() { close(storing); <-proceed })
		release := sync.OnceFunc(func() { close(proceed) })
		defer release()
		<-storing
		restart()
		s.moveAllTo(s.st.receiver)
		s.writeSome()
		release()
		time.Sleep(3 * time.Second)
		stop()
		s.verifyStream(r)
	})
}

// The late round lacks the new stream, and is above the server's counter. It must not be able to cover the stream's first records.
func TestARoundFromBeforeAStreamDiscardsNoneOfItsChanges(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		s := st.newStreamScene()
		s.must(s.admin.EnableStream(s.within(serviceLimit), notes, 0))
		s.runAhead(time.Hour)
		st.hold(txnOn("/tern/tables/stream/"+streamedTable), func() {
			<-st.once(world.Late, step(nil, string(control.Publish), st.owner.Host)).sprung
		})
		s.must(s.enable(s.within(serviceLimit), day))
		s.writeSome()
		time.Sleep(world.Lateness)
		s.verifyStream(s.newReader("the reader"))
	})
}

// Nobody but the reader remembers the last rounds.
func TestNoStampFallsBelowAWatermarkThatTheMastersHaveLost(t *testing.T) {
	onStreamScene(t, day, func(s *streamScene) {
		s.runAhead(time.Hour)
		r := s.newReader("the reader")
		var restart []func()
		s.st.loseLastRevisions(func() {
			s.runAhead(8 * time.Second)
			s.must(r.catchUp(s.within(serviceLimit)))
			for _, n := range s.servers {
				restart = append(restart, n.kill())
			}
		})
		all(restart...)()
		s.writeSome()
		s.verifyStream(r)
	})
}

// streamProtocols are for TestEveryStep. Those of a round are among the steps of the first.
var streamProtocols = []protocol{
	{"enabling a stream", "master > owner control.publish", func(st *stage, _ string) { st.streamDuring(0) },
		func(ctx context.Context, st *stage, _ string) error { return st.stream.enable(ctx, day) }},
	{"a drain", "master > etcd txn /tern/incarnations/N", func(st *stage, _ string) { st.streamDuring(day) },
		func(ctx context.Context, st *stage, _ string) error {
			time.AfterFunc(time.Second, st.owner.kill())
			_, err := st.admin.Table(streamedTable).LatestBookmark(ctx)
			return err
		}},
	{"a streamed drop", swap, func(st *stage, _ string) { st.streamDuring(day) },
		func(ctx context.Context, st *stage, _ string) error {
			return st.stream.drop(ctx, keys.Range{End: []byte("b1")})
		}},
	{"a generation", "master > etcd txn /tern/streams/streamed", func(st *stage, _ string) { st.streamDuring(day); time.Sleep(wire.MinKeep / 8) },
		func(ctx context.Context, st *stage, _ string) error {
			err := st.stream.enable(ctx, wire.MinKeep)
			time.Sleep(2 * time.Second)
			return errors.Join(err, st.stream.enable(ctx, day))
		}},
}

// streamDuring has the streamed table written to from now on, and its stream checked at the end. With zero, it does not enable that yet.
func (st *stage) streamDuring(keep time.Duration) {
	s := st.newStreamScene()
	if st.stream = s.streamed; keep != 0 {
		s.must(s.enable(s.within(serviceLimit), keep))
	}
	readers := []*streamReader{s.newReader("the steady reader"), s.newReader("the late reader")}
	tasks := []func(context.Context){s.writer(fork(s.dice))}
	if keep != 0 {
		tasks = append(tasks, readers[0].follow)
	}
	stop := s.inBackground(tasks...)
	st.atTheEnd = func() {
		s.eventually(serviceLimit, func(ctx context.Context) error { return s.enable(ctx, day) })
		stop()
		s.writeSome()
		time.Sleep(world.Lateness)
		if keep != 0 {
			s.verifyStream(readers...)
		} else {
			readers[0].awaitAll()
		}
		s.eventually(serviceLimit, func(context.Context) error {
			hidden, layout := s.hiddenTables(), s.layout()
			if !slices.EqualFunc(hidden, layout.Generations, func(string, stream.Generation) bool { return true }) {
				return fmt.Errorf("the hidden tables are %v, and the generations %+v", hidden, layout.Generations)
			}
			return nil
		})
	}
}
