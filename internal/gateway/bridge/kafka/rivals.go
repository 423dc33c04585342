package kafka

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/schema"
)

// A rival is a bridge that reads the same topic in the same default group, and makes other cells of its messages.
var errRival = errors.New("a bridge with another --key, --time or --family reads the topic in the table's default group, so each would get a part " +
	"of the messages. Give this one a --group of its own or, if it replaces the other, name the default one with --group")

// clientIDPrefix and the layout are the client ID of a default group's member.
const clientIDPrefix = "tern-"

func (s *Source) clientID() string {
	if s.Letters == "" {
		return "tern"
	}
	return clientIDPrefix + s.Layout
}

// lookForRivals retires a new member if a rival is running. Those that were there first go on.
func (m *member) lookForRivals(ctx context.Context, client *kgo.Client, _ map[string][]int32) {
	if m.Letters == "" || m.hasLooked.Load() {
		return
	}
	groups, _ := kadm.NewClient(client).DescribeGroups(ctx, m.Group) // It asks again at the next assignment.
	for _, other := range groups[m.Group].Members {
		joined, known := other.Join.AsConsumer()
		if known && strings.HasPrefix(other.ClientID, clientIDPrefix) && other.ClientID != m.clientID() &&
			slices.ContainsFunc(joined.Topics, func(topic string) bool { return slices.Contains(m.Topics, topic) }) {
			m.retire(errRival)
		}
	}
	m.hasLooked.Store(groups[m.Group].State == "Stable")
}

// awaitLook waits for lookForRivals while ctx lasts, so that of two bridges that are started in turn the second gives way.
func (m *member) awaitLook(ctx context.Context) error {
	if m.Group == "" || m.Letters == "" {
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
