package kafka

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/schema"
)

// A rival is a bridge that reads the same topic in the same group, and makes other cells of its messages.
var errRival = errors.New("a bridge with another --key, --time or --family reads the topic in this group, so each would get a part of the messages. " +
	"Give this one a --group of its own. If it replaces the other, stop that first, and name the group with --group even if it is the default one")

// errShared is for a group that was chosen. Each table would get only some partitions, while Kafka showed no lag.
var errShared = errors.New("a bridge of another table or cluster reads the topic in this group, so each would get a part of the messages. " +
	"Stop the other, or give this one a --group of its own")

const (
	// A client ID is defaultPrefix if no group was chosen, and otherwise chosenPrefix and the table's Owner. The layout follows.
	defaultPrefix, chosenPrefix = "tern-", "tern@"
	// leaveGrace is how long the bridge of a table that has been dropped may take to notice, and to leave the group.
	leaveGrace = 6 * time.Second
)

func (s *Source) clientID() string {
	switch {
	case s.Group == "":
		return "tern"
	case s.Letters == "":
		return chosenPrefix + s.Owner + s.Layout
	}
	return defaultPrefix + s.Layout
}

// conflictWith returns why the bridge cannot share a topic with the member of its group that has a client ID, or nil.
func (s *Source) conflictWith(other string) error {
	layout, isDefault := strings.CutPrefix(other, defaultPrefix)
	isOwn := isDefault && s.IsDefault
	if !isDefault {
		layout, isOwn = strings.CutPrefix(other, chosenPrefix+s.Owner)
	}
	switch {
	case isOwn && layout != s.Layout:
		return errRival
	case !isOwn && (isDefault || strings.HasPrefix(other, chosenPrefix)):
		return errShared
	}
	return nil
}

// lookForRivals retires a new member if a rival, or a bridge of another table, is running. Those that were there first go on.
func (m *member) lookForRivals(ctx context.Context, client *kgo.Client) {
	for began := time.Now(); !m.hasLooked.Load(); {
		groups, err := kadm.NewClient(client).DescribeGroups(ctx, m.Group)
		if err = cmp.Or(err, groups[m.Group].Err); err != nil && time.Since(began) < leaveGrace && backoff.Sleep(ctx, reportEvery) == nil {
			continue // Failing that, it asks again at the next assignment.
		}
		var conflict error
		for _, other := range groups[m.Group].Members {
			joined, known := other.Join.AsConsumer()
			if known && slices.ContainsFunc(joined.Topics, func(topic string) bool { return slices.Contains(m.Topics, topic) }) {
				conflict = cmp.Or(conflict, m.conflictWith(other.ClientID))
			}
		}
		if errors.Is(conflict, errShared) && time.Since(began) < leaveGrace && backoff.Sleep(ctx, reportEvery) == nil {
			continue
		} else if conflict != nil {
			m.retire(conflict)
		}
		m.hasLooked.Store(groups[m.Group].State == "Stable")
		return
	}
}

// awaitLook waits for lookForRivals while ctx lasts, so that of two bridges that are started in turn the second gives way.
func (m *member) awaitLook(ctx context.Context) error {
	if m.Group == "" {
		return nil
	}
	joins := m.checkTopics(ctx, m.Topics) == nil
	for pause := new(backoff.Backoff); joins && !m.hasLooked.Load() && m.fit.Err() == nil; {
		joins = pause.Wait(ctx) == nil
	}
	return m.refusal()
}

// areRivals takes the digests that came with an offset, whose bridge may be down. A bridge whose mapping has been mended keeps its dead letters.
func areRivals(feed schema.Feed, layout, letters string) bool {
	return differ(feed.Layout, layout) && differ(feed.Letters, letters)
}
