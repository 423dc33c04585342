package kafka

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
)

// modelTable has the first rows messages of one partition.
type modelTable struct {
	owner   string
	rows    int64
	offsets schema.Offsets
}

// modelGroup is one partition of a topic, and a group's offset in it.
type modelGroup struct {
	feed    schema.Feed
	end     int64
	inKafka groupOffset
}

func (g *modelGroup) commit(next int64, metadata string) {
	g.inKafka = groupOffset{schema.Position{Next: next}, metadata}
}

// run is the life of a bridge, which may be killed at any step. It returns where it began.
func (g *modelGroup) run(table *modelTable, r *rand.Rand) (int64, error) {
	start, isKafkas, err := starter{table.offsets, table.owner, false}.startOf(g.feed, g.inKafka)
	metadata := func(owner string) string { return "topic-id=" + g.feed.TopicID + "&table=" + owner }
	store := func(next int64) {
		table.offsets = table.offsets.With(schema.Offset{Feed: g.feed, Position: schema.Position{Next: next}})
	}
	steps := []func(){
		func() {
			if !isKafkas {
				g.commit(start.Next, metadata(noOwner))
			}
		},
		func() { store(start.Next) },
		func() { table.rows = g.end; store(g.end) },
		func() { g.commit(g.end, metadata(table.owner)) },
	}
	for i := 0; i < len(steps) && err == nil && r.IntN(6) > 0; i++ {
		steps[i]()
	}
	return max(start.Next, 0), err
}

// A bridge must begin just where its table's rows end. It may refuse only if the table is from a copy that was made before its offsets were taken over.
func TestABridgeBeginsWhereItsTableEnds(t *testing.T) {
	r := testkit.Rand(t)
	for trial := range 20_000 {
		g := &modelGroup{feed: schema.Feed{Topic: "fleet", TopicID: "first", Layout: "l"}, end: 5, inKafka: groupOffset{Position: partitionStart(0)}}
		table := modelTable{owner: "first", offsets: schema.Offsets{Coverage: schema.OffsetsComplete}}
		if trial%2 == 0 { // It has just been upgraded.
			table.rows, table.offsets.Coverage = g.end, schema.OffsetsInKafka
			g.commit(g.end, "topic-id=first&layout=l&letters=")
		}
		backups, story := []modelTable{table}, ""
		for step := range 20 {
			name, what := fmt.Sprint(step), r.IntN(12)
			switch story += fmt.Sprint(" ", what); what {
			case 0, 1:
				backups = append(backups, table)
			case 2, 3:
				table = backups[r.IntN(len(backups))]
				table.owner, table.offsets = name, table.offsets.Restored()
				if what == 3 { // After a failover, or under a new name, the default group is another.
					g.commit(-1, "")
				}
			case 4:
				table = modelTable{owner: name, offsets: schema.Offsets{Coverage: schema.OffsetsComplete}}
			case 5: // The topic is made again. No table has any of it.
				g.feed.TopicID, g.end, table.rows = name, r.Int64N(10), 0
				for i := range backups {
					backups[i].rows = 0
				}
			case 6:
				if len(table.offsets.Feeds) > 0 { // Kafka forgets the offsets of a group that is idle.
					g.commit(-1, "")
				}
			default:
				g.end += r.Int64N(5)
				rows := table.rows
				began, err := g.run(&table, r)
				if errors.Is(err, errUnproven) && table.offsets.Coverage == schema.OffsetsUnknown && len(table.offsets.Feeds) == 0 {
					continue
				}
				if err != nil || began != rows {
					t.Fatalf("trial %d, steps%s: the table has %d messages, and the bridge begins at %d: %v", trial, story, rows, began, err)
				}
			}
		}
	}
}

func TestWhereABridgeBeginsInSpecialCases(t *testing.T) {
	feed := schema.Feed{Topic: "fleet", TopicID: "id", Layout: "l", Letters: "d"}
	with := func(change func(*schema.Feed)) schema.Offsets {
		o := schema.Offset{Feed: feed, Position: schema.Position{Next: 7}}
		change(&o.Feed)
		return schema.Offsets{Coverage: schema.OffsetsComplete}.With(o)
	}
	own, other := with(func(*schema.Feed) {}), with(func(f *schema.Feed) { f.Group = "other" })
	afterLoss := func(o schema.Offsets) schema.Offsets {
		o.Loss = 3
		return o
	}
	trusting := with(func(f *schema.Feed) { f.Trusting = true })
	partly := schema.Offsets{}.Restored().With(schema.Offset{Feed: feed, Position: schema.Position{Partition: 1, Next: 7}})
	const refuses, mine, theirs = -2, "topic-id=id&table=mine", "topic-id=id&table=theirs"
	for name, c := range map[string]struct {
		stored        schema.Offsets
		metadata      string // Of Kafka's offset, which is 9.
		want, trusted int64
	}{
		"an operator has moved the group":            {own, "", 9, 9},
		"a tool has moved it, and kept the metadata": {own, mine + "&next=7", 9, 9},
		"the group was moved before a restore":       {own.Restored(), "", refuses, 9}, // B1191.
		"and the copy is older than any bridge":      {schema.Offsets{Coverage: schema.OffsetsComplete}.Restored(), "", refuses, 9},
		"and the copy has no offsets":                {schema.Offsets{}.Restored(), "", 9, 9},
		"and the bridge always has the flag":         {trusting.Restored(), "", refuses, refuses},
		"the group is moved back after a restore":    {schema.Offsets{}.With(schema.Offset{Feed: feed, Position: schema.Position{Next: 11}}).Restored(), "", 9, 9},
		"a loss finds the flag given":                {afterLoss(trusting), mine, refuses, refuses}, // B1192.
		"and the group is moved then":                {afterLoss(trusting), "", 9, 9},
		"the table of offsets has been dropped":      {schema.Offsets{Coverage: schema.OffsetsComplete}, mine, refuses, 9},
		"and the table began with some":              {own.Restored(), mine, refuses, 9},
		"the offset has no topic ID":                 {schema.Offsets{}, "tern-8d1f6c0e", refuses, 9},
		"the copy had no offsets":                    {schema.Offsets{}.Restored(), theirs, refuses, 9},
		"a loss has been accepted":                   {afterLoss(own), mine, refuses, 7},
		"and the table restored since":               {afterLoss(other).Restored(), theirs, refuses, 7},
		"and the group moved since":                  {afterLoss(own), "", 9, 9},
		"and a bridge has gone on since":             {afterLoss(with(func(f *schema.Feed) { f.Loss = 3 })), mine, 7, 7},
		"and no offset taken over":                   {afterLoss(schema.Offsets{}), "topic-id=id", refuses, 9},
		"just another partition has been trusted":    {partly, theirs, refuses, 9},
		"the copy was made amid the upgrade":         {partly.Restored(), "topic-id=id", refuses, 9},
		"the partition is later than the copy":       {partly.Restored(), theirs, -1, 9},
		"the group is new":                           {other, theirs, -1, -1},
		"the group is new, and the table restored":   {other.Restored(), theirs, 7, 7},
		"so it is, but the mapping is another":       {with(func(f *schema.Feed) { f.Group, f.Layout = "other", "m" }).Restored(), theirs, -1, -1},
		"another Kafka has a topic of the name":      {with(func(f *schema.Feed) { f.TopicID = "far" }), theirs, -1, -1},
		"the mapping has been mended":                {with(func(f *schema.Feed) { f.Layout = "m" }), mine, 7, 7},
		"a rival is down":                            {with(func(f *schema.Feed) { f.Layout, f.Letters = "m", "e" }), mine, refuses, refuses},
		"a rival has been down since the upgrade":    {schema.Offsets{}, "topic-id=id&layout=m&letters=e", refuses, refuses},
		"the group has written to a different table": {schema.Offsets{}, theirs, -1, -1},
	} {
		for trust, want := range map[bool]int64{false: c.want, true: c.trusted} {
			start, _, err := starter{c.stored, "mine", trust}.startOf(feed, groupOffset{schema.Position{Next: 9, Epoch: -1}, c.metadata})
			if err != nil {
				start.Next = refuses
			}
			testkit.Equal(t, fmt.Sprintf("the start if %s, with trust %v", name, trust), start.Next, want)
		}
	}
}

// B1193. A consumer commits no metadata either, but it gives the epoch of what it has read.
func TestBugAnotherConsumersOffsetMovesNoBridge(t *testing.T) {
	feed := schema.Feed{Topic: "fleet", TopicID: "id"}
	none := schema.Offsets{Coverage: schema.OffsetsComplete}
	for _, stored := range []schema.Offsets{none, none.With(schema.Offset{Feed: feed, Position: schema.Position{Next: 7}})} {
		_, _, err := starter{stored, "mine", false}.startOf(feed, groupOffset{Position: schema.Position{Next: 9, Epoch: 0}})
		testkit.Equal(t, "whether it refuses", errors.Is(err, errUnproven), true)
	}
}

// B1141. Nothing in the copy says that the table has never had a bridge.
func TestBugTheFirstBridgeOfAnUpgradedTablesCopyRefusesToBegin(t *testing.T) {
	_, _, err := starter{schema.Offsets{}.Restored(), "mine", false}.startOf(schema.Feed{Topic: "fleet", TopicID: "id"}, groupOffset{Position: partitionStart(0)})
	if err != nil && strings.Contains(err.Error(), "even in a new copy") {
		testkit.KnownBug(t, 1141)("%v", err)
	} else {
		testkit.Check(t, err)
	}
}
