package schema

import (
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
)

// Offsets say how far a table's Kafka bridges have read. See docs/formats/sessions.md.
// Invariant: every message before an offset has been written to the table, or set aside, if its feed has the table's Loss.
type Offsets struct {
	Coverage Coverage
	// Loss is random, and is replaced whenever a person accepts a loss that may have taken rows of the table. It is zero until then.
	Loss uint32 `cbor:",omitempty" json:",omitempty"`
	// Copied says that the table was made from a backup or a point.
	Copied bool          `cbor:",omitempty" json:",omitempty"`
	Feeds  []FeedOffsets `cbor:",omitempty" json:",omitempty"` // Never modified in place.
}

// Coverage says what it means that a table has no offset for a partition.
type Coverage uint8

// The numbers are stored.
const (
	// OffsetsInKafka is for a table from before cluster version 7, whose bridges kept their offsets only in Kafka.
	OffsetsInKafka Coverage = iota
	// OffsetsComplete means that no bridge has written the partition's messages to the table.
	OffsetsComplete
	// OffsetsUnknown is for a table that was restored from a copy without offsets, or whose offsets were dropped. Those in Kafka may be later than its rows.
	OffsetsUnknown
)

// Feed is one topic, as one consumer group writes it to a table.
type Feed struct {
	Group   string `json:",omitempty"` // Empty for the default group, whose name changes with the cluster's and the table's.
	Topic   string
	TopicID string // Tells the topic from an earlier one of its name, and from one in another Kafka cluster.
	// Layout and Letters are digests of the bridge's mapping and, in the default group, of its dead letters' table.
	Layout, Letters string `json:",omitempty"`
	// Restored says that the offsets came with a backup or an off-site point.
	Restored bool `json:",omitempty"`
	// Loss is what the table's was when the bridge took the partition.
	Loss uint32 `json:",omitempty"`
	// Trusting says that the bridge had --trust-offsets. If the next has it too, that is no answer to what has happened since.
	Trusting bool `json:",omitempty"`
}

// Position is a place in one partition.
type Position struct {
	Partition int32
	Next      int64 // The first message that may not have been written. It is negative for the partition's start.
	Epoch     int32 // Kafka's leader epoch of the message before that, or negative.
	// Sum is a checksum of that message, by which a bridge knows the log that it has read. It is zero if there is none.
	Sum uint32 `cbor:",omitempty" json:",omitempty"`
}

// Offset is the position of one feed in one partition.
type Offset struct {
	Feed
	Position
}

// FeedOffsets saves repeating a feed for each of its partitions.
type FeedOffsets struct {
	Feed
	Positions Positions
}

// OffsetKey identifies an offset within a table.
type OffsetKey struct {
	Group, Topic, TopicID string
	Partition             int32
}

// Key returns what a later offset shares with the one that it replaces.
func (o Offset) Key() OffsetKey { return OffsetKey{o.Group, o.Topic, o.TopicID, o.Partition} }

// All yields each offset.
func (o Offsets) All() iter.Seq[Offset] {
	return func(yield func(Offset) bool) {
		for _, feed := range o.Feeds {
			for _, position := range feed.Positions {
				if !yield(Offset{feed.Feed, position}) {
					return
				}
			}
		}
	}
}

// With returns the offsets after some have been added or replaced.
func (o Offsets) With(later ...Offset) Offsets {
	byKey := map[OffsetKey]Offset{}
	for _, offset := range append(slices.Collect(o.All()), later...) {
		byKey[offset.Key()] = offset
	}
	sorted := slices.SortedFunc(maps.Values(byKey), func(a, b Offset) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.TopicID, b.TopicID), cmp.Compare(a.Partition, b.Partition))
	})
	o.Feeds = nil
	indexOf := map[Feed]int{}
	for _, offset := range sorted {
		i, found := indexOf[offset.Feed]
		if !found {
			i, o.Feeds = len(o.Feeds), append(o.Feeds, FeedOffsets{Feed: offset.Feed})
			indexOf[offset.Feed] = i
		}
		o.Feeds[i].Positions = append(o.Feeds[i].Positions, offset.Position)
	}
	return o
}

// MaxOffsetsBytes keeps a record that has offsets within what etcd takes. It is enough for 10,000 partitions.
const MaxOffsetsBytes = 640 << 10

// Fit reports whether they take no more than MaxOffsetsBytes.
func (o Offsets) Fit() bool {
	stored, _ := json.Marshal(o) // Nothing in them can fail.
	return len(stored) <= MaxOffsetsBytes
}

// The offsets of all tables share some room, as do those of all backups, and those in one point.
const (
	// sharedOffsetsRoom, in units of Weight, is enough for two million partitions.
	sharedOffsetsRoom = 32 << 20
	// Offsets of up to lightOffsets, which is 1,000 partitions, may pass that by spareOffsetsRoom.
	// So however many the others have, each of a cluster's 1,000 backups can keep so many.
	lightOffsets, spareOffsetsRoom = 16 << 10, 16 << 20
)

// Weight is about the bytes that they take in memory, or in a record that has their positions packed.
func (o Offsets) Weight() (bytes int) {
	const positionBytes = 16
	for _, feed := range o.Feeds {
		stored, _ := json.Marshal(feed.Feed) // Nothing in it can fail.
		bytes += len(stored) + positionBytes*len(feed.Positions)
	}
	return bytes
}

// RoomForOffsets reports whether offsets of some Weight may join others that have a total.
func RoomForOffsets(weight, total int) bool {
	if weight <= lightOffsets {
		total -= spareOffsetsRoom
	}
	return total+weight <= sharedOffsetsRoom
}

// Forgotten returns what is left of offsets that are not kept. A bridge then asks where to begin.
func (o Offsets) Forgotten() Offsets { return Offsets{Coverage: OffsetsUnknown, Loss: o.Loss} }

// Restored takes the offsets of a backup or a point, and returns those of a table that is made from it.
func (o Offsets) Restored() Offsets {
	if o.Coverage == OffsetsInKafka {
		o.Coverage = OffsetsUnknown
	}
	o.Copied, o.Feeds = true, slices.Clone(o.Feeds)
	for i := range o.Feeds {
		o.Feeds[i].Restored = true
	}
	return o
}

// AfterLoss returns the offsets of a table that may have lost rows. A count would not do, since the records that hold it may go back.
func (o Offsets) AfterLoss() Offsets {
	o.Loss = rand.Uint32() | 1
	return o
}
