package sim

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// withOffsets makes a table, and commits an offset for each of some topics as its bridge would. Each value is followed by so many spaces.
func (tr *trial) withOffsets(table string, topics []string, padding int) {
	tr.t.Helper()
	ctx := tr.within(serviceLimit)
	tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: table, Families: oneFamily}))
	tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: table + access.OffsetsSuffix, Families: []tern.Family{{Name: wire.OffsetFamily}}}))
	cluster, err := tr.admin.ClusterID(ctx)
	tr.must(err)
	id, err := tr.admin.TableID(ctx, table)
	tr.must(err)
	var batch tern.Batch
	for i, topic := range topics {
		offset := schema.Offset{Feed: schema.Feed{Topic: topic}, Position: schema.Position{Next: 7}}
		value, err := json.Marshal(offset)
		tr.must(err)
		row := wire.OffsetRow(wire.OffsetsOwner(cluster, ids.Table(id)), schema.OffsetKey{Partition: int32(i)})
		batch.Put(row, wire.OffsetFamily, nil, 0, append(value, strings.Repeat(" ", padding)...))
	}
	tr.must(tr.admin.Table(table+access.OffsetsSuffix).Write(ctx, &batch))
}

// requireOffsets requires a table to have offsets for so many topics. With none, it must say that they are not known.
func (tr *trial) requireOffsets(table string, topics int) {
	tr.t.Helper()
	offsets, err := tr.admin.KafkaOffsets(tr.within(serviceLimit), table)
	tr.must(err)
	if len(offsets.Feeds) != topics || (offsets.Coverage == schema.OffsetsUnknown) != (topics == 0) {
		tr.t.Errorf("table %s has offsets for %d topics, and not %d, with the coverage %d", table, len(offsets.Feeds), topics, offsets.Coverage)
	}
}

func longTopics(count int) (topics []string) {
	for i := range count {
		topics = append(topics, fmt.Sprintf("%01900d", i))
	}
	return topics
}

// B1108. Such points were written up to cluster version 7: each table's offsets are within their limit, and all take over 32 MiB.
func TestBugOffsetsMakeAPointUnrestorable(t *testing.T) {
	testkit.Slow(t)
	const heavyTables, heavyTopics = 56, 320
	simulateSites(t, calm(), onRequest, func(s *sites) {
		for i := range heavyTables {
			s.must(s.admin.CreateTable(s.within(serviceLimit), tern.Schema{Name: fmt.Sprint("heavy", i), Families: oneFamily}))
		}
		s.withOffsets("light", []string{"fleet"}, 0)
		s.syncCopy()
		var heavy schema.Offsets
		for _, topic := range longTopics(heavyTopics) {
			heavy.Feeds = append(heavy.Feeds, schema.FeedOffsets{Feed: schema.Feed{Topic: topic}, Positions: schema.Positions{{Next: 7}}})
		}
		name := s.url + "/" + s.lastPoint().String()
		point, err := offsite.Decode[offsite.Point](s.bucket.Objects(name)[name])
		s.must(err)
		for i := range point.Tables {
			if strings.HasPrefix(point.Tables[i].Name, "heavy") {
				point.Tables[i].Offsets.Feeds = heavy.Feeds
			}
		}
		s.bucket.Set(name, offsite.Encode(point))
		s.destroy()

		site := s.restore(s.bucket, offsite.Choice{URL: s.url})
		site.requireOffsets("light", 1)
		site.requireOffsets("heavy0", heavyTopics)
		site.requireOffsets(fmt.Sprint("heavy", heavyTables-1), 0)
		site.must(site.admin.CreateTable(site.within(serviceLimit), tern.Schema{Name: "later", Families: oneFamily}))
	})
}

// B1122. A value may have 100 MiB, and the master reads the offsets of 32 tables at once.
func TestBugACopyReadsOffsetsOfAnySize(t *testing.T) {
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.withOffsets("long", []string{"fleet"}, 100_000)
		s.withOffsets("many", longTopics(400), 0)
		s.withOffsets("sound", longTopics(3), 0)
		s.syncCopy()
		site := s.restore(s.bucket, offsite.Choice{URL: s.url})
		site.requireOffsets("long", 0)
		site.requireOffsets("many", 0)
		site.requireOffsets("sound", 3)
	})
}

// B1130
func TestBugOffsetsThatCannotBeReadStopAllPoints(t *testing.T) {
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.withOffsets(fedTable, []string{"fleet"}, 0)
		stop := s.Intercept(func(step world.Step) world.Fate {
			for _, master := range s.masters {
				if step.Host == master.Host && step.To != nil && step.What == string(wire.Read) {
					return world.Lose
				}
			}
			return world.Proceed
		})
		_, err := s.admin.SyncOffsite(s.within(serviceLimit))
		s.must(err)
		stop()
		s.restore(s.bucket, offsite.Choice{URL: s.url}).requireOffsets(fedTable, 0)
	})
}

func TestAPointWaitsForOffsetsWhoseServersAreDown(t *testing.T) {
	simulateSites(t, calm(), onRequest, func(s *sites) {
		s.withOffsets(fedTable, []string{"fleet"}, 0)
		for _, server := range s.servers {
			time.AfterFunc(30*time.Second, server.kill())
		}
		s.syncCopy()
		s.restore(s.bucket, offsite.Choice{URL: s.url}).requireOffsets(fedTable, 1)
	})
}
