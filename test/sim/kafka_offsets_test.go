package sim

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	fedTable      = "fed"
	fedPartitions = 3
)

// fedOffsets has the next message of each partition.
type fedOffsets [fedPartitions]int64

// fedKey spreads the messages of each partition over all tablets.
func fedKey(partition int, offset int64) string {
	return fmt.Sprintf("%d-%d-%d", offset%9, partition, offset)
}

// modelTopic is a topic that never ends, and stands for the Kafka source of one bridge after another.
type modelTopic struct {
	luck   *rand.Rand
	next   fedOffsets
	tenure [fedPartitions]bridge.Tenure
	acked  [fedPartitions]atomic.Int64
}

func (m *modelTopic) Confirm(context.Context) error { return nil }

func (m *modelTopic) Receive(ctx context.Context) (batch bridge.Batch, _ error) {
	if err := backoff.Sleep(ctx, between(m.luck, time.Millisecond, 40*time.Millisecond)); err != nil {
		return batch, err
	}
	p := m.luck.IntN(fedPartitions)
	for range 1 + m.luck.IntN(4) {
		value := fmt.Appendf(nil, `{"id":%q,"time":"2020-01-01T00:00:00Z","v":1}`, fedKey(p, m.next[p]))
		batch.Messages = append(batch.Messages, bridge.Message{Value: value, Tenure: &m.tenure[p]})
		m.next[p]++
	}
	end := schema.Offset{Feed: schema.Feed{Topic: "fleet"}, Position: schema.Position{Partition: int32(p), Next: m.next[p]}}
	batch.Ends, batch.Ack = []bridge.Commit{{Offset: end, Tenure: &m.tenure[p]}}, func() { m.acked[p].Store(end.Next) }
	return batch, nil
}

func (m *modelTopic) acknowledged() (o fedOffsets) {
	for p := range o {
		o[p] = m.acked[p].Load()
	}
	return o
}

func fedOffsetsOf(stored schema.Offsets) (o fedOffsets) {
	for offset := range stored.All() {
		o[offset.Partition] = offset.Next
	}
	return o
}

// feed runs one bridge, from the offsets that the table has, until ctx ends.
func (m *modelTopic) feed(ctx context.Context, c *tern.Client) error {
	layout, err := mapping.New("{id}", "time", "", mapping.Times{})
	if err != nil {
		return err
	}
	layout.SetCase(mapping.KeepCase) // To compare with the table it would wait under a mutex, which stops the clock.
	b, err := bridge.New(ctx, bridge.Options{Client: c, Table: fedTable, Mapping: layout, DeadLetters: "letters", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	if _, err := b.PrepareOffsets(ctx); err != nil {
		return err
	}
	stored, err := b.TakeOffsets(ctx, nil)
	if err != nil {
		return err
	}
	m.next = fedOffsetsOf(stored)
	return b.Run(ctx, m)
}

// memoryPlace is a tern.Place.
type memoryPlace struct{ files sync.Map }

func (p *memoryPlace) Put(_ context.Context, name string, data []byte) error {
	p.files.Store(name, string(data))
	return nil
}

func (p *memoryPlace) Get(_ context.Context, name string, limit int) ([]byte, error) {
	data, found := p.files.Load(name)
	if !found {
		return nil, fs.ErrNotExist
	}
	return []byte(data.(string))[:min(limit, len(data.(string)))], nil
}

// requireFed takes the offsets that had been acknowledged before a copy was asked for. Its table must have those or later ones,
// and every message before its own. It must have no other row than the messages'.
func (tr *trial) requireFed(table string, least fedOffsets) {
	tr.t.Helper()
	ctx := tr.within(repairLimit)
	stored, err := tr.admin.KafkaOffsets(ctx, table)
	tr.must(err)
	has := map[string]bool{}
	for row, err := range tr.admin.Table(table).Scan(ctx, tern.All()) {
		tr.must(err)
		has[string(row.Key)] = true
	}
	for p, next := range fedOffsetsOf(stored) {
		if next < least[p] {
			tr.t.Errorf("table %s has offset %d in partition %d, though %d had been acknowledged", table, next, p, least[p])
		}
		for offset := range next {
			if !has[fedKey(p, offset)] {
				tr.t.Errorf("table %s has offset %d in partition %d, and lacks message %d", table, next, p, offset)
				break
			}
		}
	}
}

// TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows takes backups and points while a bridge writes, restarts and meets faults.
// It then makes a table of each in every way that there is.
func TestEveryCopyHasKafkaOffsetsNoLaterThanItsRows(t *testing.T) {
	withSomeSeeds(t, 256, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 1))
		simulateSites(t, someSetting(r, seed), onRequest, func(s *sites) { runFedSchedule(s, r, happened) })
	}, "copies with offsets")
}

func runFedSchedule(s *sites, r *rand.Rand, happened *tally) {
	s.must(s.admin.CreateTable(s.within(serviceLimit), tern.Schema{Name: fedTable, Families: oneFamily}, []byte("3"), []byte("6")))
	topic, lives := &modelTopic{luck: fork(r)}, fork(r)
	stop := s.inBackground(func(ctx context.Context) {
		for backoff.Sleep(ctx, 100*time.Millisecond) == nil {
			life, end := context.WithTimeout(ctx, between(lives, time.Second, 6*time.Second))
			s.diary.add("the bridge has ended: %v", topic.feed(life, s.admin))
			end()
		}
	})
	s.eventually(serviceLimit, func(context.Context) error {
		if topic.acknowledged() == (fedOffsets{}) {
			return fmt.Errorf("nothing is written to table %s", fedTable)
		}
		return nil
	})
	backups := map[string]fedOffsets{}
	backUp := func(ctx context.Context) error {
		name, least := fmt.Sprint("b", r.Uint32()), topic.acknowledged()
		_, err := s.admin.CreateBackup(ctx, name, fedTable, time.Time{})
		if err == nil {
			backups[name] = least
		}
		return err
	}
	faults := s.strikeAtCopy(r, happened)
	_ = backUp(s.within(serviceLimit)) // A fault may fail it.
	faults.Wait()
	leave := s.inBackground(s.giveUpDisksOf(unluckyStore(s.trial, nil)))
	s.eventually(repairLimit, backUp)
	beforePoint := topic.acknowledged()
	s.syncCopy()
	leave()
	stop()
	s.requireFed(fedTable, topic.acknowledged())

	site := s.restore(s.bucket, offsite.Choice{URL: s.url})
	site.requireFed(fedTable, beforePoint)
	ctx := s.within(repairLimit)
	_, err := s.admin.RestoreOffsite(ctx, "from-point", fedTable, time.Now().Add(time.Hour), tern.RestoreOptions{})
	s.must(err)
	s.requireFed("from-point", beforePoint)
	for name, least := range backups {
		s.must(s.admin.DropTable(ctx, fedTable))
		s.must(s.admin.RestoreTable(ctx, fedTable, name, tern.RestoreOptions{}))
		s.requireFed(fedTable, least)

		// No bridge has run since the restore, so a further copy has only the offsets that the table began with.
		place := new(memoryPlace)
		_, err := s.admin.CreateBackup(ctx, name+"-again", fedTable, time.Time{})
		s.must(err)
		s.must(s.admin.CopyOut(ctx, name+"-again", &tern.Copy{Place: place}))
		s.must(site.admin.CopyIn(site.within(repairLimit), name, &tern.Copy{Place: place}, tern.RestoreOptions{}))
		site.requireFed(name, least)
		happened.add("copies with offsets", 1)
	}
	s.must(s.admin.DropTable(ctx, fedTable))
	s.must(s.admin.CreateTable(ctx, tern.Schema{Name: fedTable, Families: oneFamily}))
	s.requireFed(fedTable, fedOffsets{})
}
