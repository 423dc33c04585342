package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// feedBriefly makes fedTable, and runs its bridge for a second.
func (tr *trial) feedBriefly() *modelTopic {
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: fedTable, Families: oneFamily}))
	topic := &modelTopic{luck: rand.New(rand.NewPCG(1, 1))}
	tr.must(topic.feed(tr.within(time.Second), tr.admin))
	return topic
}

// requireDoubt checks whether a table's offsets are from before an accepted loss.
func (tr *trial) requireDoubt(table string, want bool) {
	tr.t.Helper()
	stored, err := tr.admin.KafkaOffsets(tr.within(repairLimit), table)
	tr.must(err)
	if len(stored.Feeds) == 0 || stored.Feeds[0].Loss != stored.Loss != want {
		tr.t.Errorf("table %s has the offsets %+v, and their doubt should be %v", table, stored, want)
	}
}

// B740.
func TestBugAnAcceptedLossLeavesKafkaOffsetsBelieved(t *testing.T) {
	t.Run("the end of a log", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			st.feedBriefly()
			st.undoAWriteOfTwoMachines()
			st.requireWaitFor("a", st.stores[2])
			st.must(st.admin.ForgetStore(st.within(serviceLimit), st.stores[2].Name))
			st.acceptLossesUntilServed("a")
			for _, server := range st.servers { // The offsets may be in another's log.
				_ = st.admin.AcceptLoss(st.within(serviceLimit), server.Name)
			}
			st.requireDoubt(fedTable, true)
		})
	})
	t.Run("a hole, under a bridge", func(t *testing.T) {
		s := calm()
		s.rate, s.LogBytes = 1, 1<<20
		onStage(t, s, doubtAfterAHole)
	})
	t.Run("an off-site log", func(t *testing.T) {
		simulateSites(t, calm(), onRequest, func(s *sites) {
			s.feedBriefly()
			s.syncCopy()
			time.Sleep(2 * time.Second)
			restore := func(name string) error {
				_, err := s.admin.RestoreOffsite(s.within(serviceLimit), name, fedTable, time.Now().Add(time.Hour), tern.RestoreOptions{})
				return err
			}
			s.deleteFolder(s.url + "/logs/")
			if restore("old") == nil {
				t.Fatal("the table was restored without its log")
			}
			s.must(s.admin.AcceptLoss(s.within(serviceLimit), s.url))
			s.must(restore("old"))
			s.requireDoubt("old", true)
			s.requireDoubt(fedTable, false)

			s.destroy()
			site := s.found(s.bucket, offsite.Choice{URL: s.url}, 0)
			if site.awaitRestore() == nil {
				t.Fatal("the tables were served without their log")
			}
			site.must(site.admin.AcceptLoss(site.within(serviceLimit), s.url))
			site.requireDoubt(fedTable, true)
		})
	})
}

func doubtAfterAHole(st *stage) {
	topic := st.feedBriefly()
	backUp := func(ctx context.Context, name string) error {
		_, err := st.admin.CreateBackup(ctx, name, fedTable, time.Time{})
		return err
	}
	st.must(backUp(st.within(serviceLimit), "before"))
	writer := st.rows(notes)[0].Owner.Incarnation
	for i := 0; len(st.segmentsOf(writer, ids.DataGroup)) < 3; i++ {
		st.put(fmt.Sprint("b", i), noise(4<<10))
	}
	ended := make(chan error, 1)
	go func() { ended <- topic.feed(st.within(repairLimit), st.admin) }()
	time.Sleep(3 * time.Second) // For the third copy.
	st.zeroEverywhere(st.segmentsOf(writer, ids.DataGroup)[1].File, 0.5)
	st.owner.kill()()
	time.Sleep(serviceLimit)
	st.must(st.admin.AcceptLoss(st.within(serviceLimit), st.owner.Name))
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "a loss has been accepted") {
		st.t.Errorf("the bridge has ended with %v", err)
	}
	st.eventually(repairLimit, func(ctx context.Context) error { return backUp(ctx, "after") })
	for name, doubt := range map[string]bool{"before": false, "after": true} {
		st.must(st.admin.RestoreTable(st.within(serviceLimit), name, name, tern.RestoreOptions{}))
		st.requireDoubt(name, doubt)
	}
}

func TestACopyThatCannotKeepItsKafkaOffsetsSaysSo(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{"damaged": "no JSON", "too large": `{"Topic":"` + strings.Repeat("t", 700<<10) + `"}`} {
		t.Run(name, func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				s.feedBriefly()
				ctx, offsets := s.within(repairLimit), s.admin.Table(fedTable+access.OffsetsSuffix)
				var batch tern.Batch
				for row, err := range offsets.Scan(ctx, tern.All()) {
					s.must(err)
					batch.Add(row.Clone().Key, tern.Put(wire.OffsetFamily, nil, 0, []byte(value)))
				}
				s.must(offsets.Write(ctx, &batch))
				_, err := s.admin.CreateBackup(ctx, "saved", fedTable, time.Time{})
				s.must(err)
				s.must(s.admin.RestoreTable(ctx, "from-backup", "saved", tern.RestoreOptions{}))
				s.syncCopy()
				_, err = s.admin.RestoreOffsite(ctx, "from-point", fedTable, time.Now().Add(time.Hour), tern.RestoreOptions{})
				s.must(err)
				for _, table := range []string{"from-backup", "from-point"} {
					if stored, err := s.admin.KafkaOffsets(ctx, table); err != nil || stored.Coverage != schema.OffsetsUnknown || len(stored.Feeds) > 0 {
						t.Errorf("table %s has %d feeds, and the coverage %d: %v", table, len(stored.Feeds), stored.Coverage, err)
					}
				}
			})
		})
	}
}
