package kafka

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/terntables/tern/internal/model/schema"
)

// The fields of the metadata of an offset in Kafka. Bridges before cluster version 7 wrote layoutField and lettersField, and no ownerField.
const topicIDField, ownerField, nextField, layoutField, lettersField = "topic-id", "table", "next", "layout", "letters"

// noOwner marks an offset that the bridge has yet to store in Tern.
const noOwner = "none"

// noTopicID precedes Kafka's cluster ID in a feed whose broker gives topics no IDs.
const noTopicID = "cluster-"

var errUnproven = errors.New("the bridge cannot tell where to begin")

// groupOffset is what Kafka has for the group in one partition. Its Next is negative if that is nothing.
type groupOffset struct {
	schema.Position
	metadata string
}

// fieldOf returns a field of some metadata. Another program's has none.
func fieldOf(metadata, field string) string {
	fields, _ := url.ParseQuery(metadata)
	return fields.Get(field)
}

// isMoved reports whether the offset was last set by something that is no bridge. Kafka's tools commit no metadata, and some others keep it.
func (o groupOffset) isMoved() bool {
	return o.Next >= 0 && (o.metadata == "" || differ(fieldOf(o.metadata, nextField), fmt.Sprint(o.Next)))
}

// differ reports whether two values are both known, and are not the same.
func differ(a, b string) bool { return a != "" && b != "" && a != b }

// starter decides where a bridge begins in the partitions that it is given.
type starter struct {
	stored schema.Offsets // The table's.
	owner  string         // See Options.Owner.
	trust  bool           // See Options.TrustOffsets.
}

// claimOf returns startOf's choice, with what Kafka has to bear it out.
func (s starter) claimOf(feed schema.Feed, inKafka groupOffset) (c claim, err error) {
	c = claim{topic: feed.Topic, inKafka: partitionStart(inKafka.Partition)}
	if !differ(fieldOf(inKafka.metadata, topicIDField), feed.TopicID) {
		c.inKafka, c.isOwn = inKafka.Position, fieldOf(inKafka.metadata, ownerField) == s.owner
	}
	c.at, c.isKafkas, err = s.startOf(feed, inKafka)
	return c, err
}

// startOf returns where to begin in a partition, and whether that is Kafka's offset. The table's own offset decides: a restore or a
// failover takes it back with the rows, while Kafka's stays ahead. Kafka's counts only if an operator or an earlier version has set it.
func (s starter) startOf(feed schema.Feed, inKafka groupOffset) (_ schema.Position, isKafkas bool, _ error) {
	stored, found := s.find(feed, inKafka.Partition)
	// A flag that the last bridge had too is no answer to what has happened since. A broker with no topic IDs has always needed it.
	isStanding := found && (stored.Trusting || strings.HasPrefix(stored.TopicID, noTopicID))
	if inKafka.isMoved() {
		if doubt := s.doubtOfMove(stored, found, inKafka); doubt != "" && (!s.trust || isStanding) {
			return schema.Position{}, false, unmeant(feed, inKafka, doubt, isStanding)
		}
		return schema.Position{Partition: inKafka.Partition, Next: inKafka.Next, Epoch: -1}, true, nil
	}
	if found && stored.Group == feed.Group && areRivals(feed, stored.Layout, stored.Letters) {
		return schema.Position{}, false, errRival
	} else if found && stored.Next > 0 && stored.Loss != s.stored.Loss && isStanding {
		return schema.Position{}, false, fmt.Errorf("%w in %s, partition %d: %s. The last bridge had --trust-offsets too, so that flag does not settle it\n"+
			"Set the group's offsets with 'kafka-consumer-groups.sh --reset-offsets'. To do without the lost messages, give it --to-current",
			errUnproven, feed.Topic, inKafka.Partition, afterLoss)
	} else if found && stored.Next > 0 && stored.Loss != s.stored.Loss && !s.trust {
		return schema.Position{}, false, unproven(feed, inKafka.Partition, afterLoss)
	} else if found && !stored.Restored {
		return stored.Position, false, nil
	}

	topicID, owner := fieldOf(inKafka.metadata, topicIDField), fieldOf(inKafka.metadata, ownerField)
	usable := inKafka.Next >= 0 && !differ(topicID, feed.TopicID)
	var doubt string
	switch {
	case usable && owner == s.owner:
		doubt = "the table has had an offset there, and has lost it"
	case found:
		return stored.Position, false, nil
	case s.stored.Coverage == schema.OffsetsUnknown && (s.trust && usable || !s.isNew(feed, usable, owner)):
		doubt = "the table is from a copy that has no offsets, or its offsets were dropped. A table from before cluster version 7 has none until a bridge has run " +
			"since the upgrade, even in a new copy. So nothing says which messages it has had, and Kafka's offsets may be later than its rows"
	case s.stored.Coverage != schema.OffsetsInKafka || !usable || owner != "":
		return partitionStart(inKafka.Partition), false, nil
	case areRivals(feed, fieldOf(inKafka.metadata, layoutField), fieldOf(inKafka.metadata, lettersField)):
		return schema.Position{}, false, errRival
	case topicID == "":
		doubt = "the group's offset names no topic ID, so it may be that of an earlier topic of the name"
	case s.stored.Loss != 0:
		doubt = afterLoss
	}
	switch {
	case doubt != "" && !s.trust:
		return schema.Position{}, false, unproven(feed, inKafka.Partition, doubt)
	case usable:
		return inKafka.Position, true, nil
	}
	return partitionStart(inKafka.Partition), false, nil
}

// doubtOfMove returns why an offset that is no bridge's may not be meant for this table, if that is so.
func (s starter) doubtOfMove(stored schema.Offset, found bool, inKafka groupOffset) string {
	switch {
	case found && inKafka.Next == stored.Next || !found && inKafka.Next == 0:
	case inKafka.metadata == "" && inKafka.Epoch >= 0: // Kafka's tool gives no epoch.
		return fmt.Sprintf("it looks like that of another consumer that has run in the group, and the table's is %d", stored.Next)
	case found && stored.Restored && inKafka.Next > stored.Next || !found && s.stored.Copied && s.stored.Coverage == schema.OffsetsComplete:
		return fmt.Sprintf("the table is from a copy that ends at %d, and the group may have been moved before the restore", max(stored.Next, 0))
	}
	return ""
}

func unmeant(feed schema.Feed, inKafka groupOffset, doubt string, isStanding bool) error {
	advice := "Or start once with --trust-offsets, to go on from the group's"
	if isStanding {
		advice = "Once the bridge has run, you can move it on. The last bridge had --trust-offsets too, so that flag does not settle it"
	}
	return fmt.Errorf("%w in %s, partition %d: the group's offset has been set to %d, but %s\n"+
		"Move the group to the table's offset with 'kafka-consumer-groups.sh --reset-offsets'. %s",
		errUnproven, feed.Topic, inKafka.Partition, inKafka.Next, doubt, advice)
}

const afterLoss = "a loss has been accepted, so the table may lack messages before the group's offset"

func unproven(feed schema.Feed, partition int32, doubt string) error {
	return fmt.Errorf("%w in %s, partition %d: %s\nSet the group's offsets with 'kafka-consumer-groups.sh --reset-offsets'. "+
		"Or start once with --trust-offsets, to go on from those that it has, or from the topic's start if it has none",
		errUnproven, feed.Topic, partition, doubt)
}

func partitionStart(number int32) schema.Position {
	return schema.Position{Partition: number, Next: -1, Epoch: -1}
}

// find returns the feed's own offset in a partition. Failing that, it takes the latest restored one of any group that made the same cells:
// a table that is restored beside its source needs another group than the source's.
func (s starter) find(feed schema.Feed, partition int32) (best schema.Offset, found bool) {
	for o := range s.stored.All() {
		switch {
		case o.Topic != feed.Topic || o.TopicID != feed.TopicID || o.Partition != partition:
		case o.Group == feed.Group:
			return o, true
		case o.Restored && o.Layout == feed.Layout && (!found || o.Next > best.Next):
			best, found = o, true
		}
	}
	return best, found
}

// isNew reports whether a partition without an offset has been added since the table's bridges read its topic. If the group has read it too,
// it is new only if a bridge of this version did so after the table's copy was made. Otherwise a bridge has taken over only some partitions.
func (s starter) isNew(feed schema.Feed, groupHasRead bool, owner string) bool {
	for _, other := range s.stored.Feeds {
		if other.Group == feed.Group && other.Topic == feed.Topic && (!groupHasRead || other.Restored && owner != "") {
			return true
		}
	}
	return false
}
