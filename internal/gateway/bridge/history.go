package bridge

import (
	"maps"
	"slices"
	"strings"
)

// subscription is what one session at one broker has asked for, from some time on.
type subscription struct {
	Name    string  `json:"name"`
	Broker  string  `json:"broker"`
	Epoch   string  `json:"epoch"`
	Mapping string  `json:"mapping"`
	Filters filters `json:"filters"`
	// Added are those of Filters that the session did not have until then. The broker sends their retained messages.
	Added filters `json:"added,omitempty"`
}

// overlaps reports whether two sessions may get one message, and make the same row of it.
// Their brokers play no part, since one may have many addresses.
func (s subscription) overlaps(e entry) bool {
	return s.Mapping == e.Mapping && slices.ContainsFunc(e.Filters, s.Filters.match)
}

func (s subscription) asksAs(other subscription) bool {
	return s.Mapping == other.Mapping && slices.Equal(s.Filters, other.Filters)
}

// history has the subscriptions of a table's sessions, oldest first. It outlasts the sessions, as their readings do.
type history []subscription

// latest returns the zero subscription for an epoch that has none.
func (h history) latest(epoch string) subscription {
	for _, s := range slices.Backward(h) {
		if s.Epoch == epoch {
			return s
		}
	}
	return subscription{}
}

// with appends a subscription. Of those that differ only in their epochs, the first and the last say all.
func (h history) with(s subscription) history {
	had := h.latest(s.Epoch).Filters
	s.Added = slices.DeleteFunc(slices.Clone(s.Filters), func(f string) bool { return slices.Contains(had, f) })
	var kept history
	met := false
	for _, old := range h {
		same := old.Name == s.Name && old.Broker == s.Broker && old.asksAs(s) && slices.Equal(old.Added, s.Added)
		if !same || !met {
			kept = append(kept, old)
		}
		met = met || same
	}
	return append(kept, s)
}

// hadBefore reports whether a topic was subscribed to before the last subscription that added it to an epoch, or since then in another epoch.
func (h history) hadBefore(epoch, topic string) bool { return h.firstAdded(epoch, topic) == nil }

// firstAdded returns the filters that the last subscription to add a topic to an epoch has added. It returns nil if another had the topic: see hadBefore.
func (h history) firstAdded(epoch, topic string) filters {
	for i, s := range slices.Backward(h) {
		if s.Epoch != epoch || !s.Added.match(topic) {
			continue
		}
		if slices.ContainsFunc(h[:i], func(earlier subscription) bool { return earlier.Filters.match(topic) }) ||
			slices.ContainsFunc(h[i:], func(later subscription) bool { return later.Epoch != epoch && later.Filters.match(topic) }) {
			return nil
		}
		return s.Added
	}
	return nil
}

// learn brings the history up to date with the entries. Each describes its last holder, and is the best guess for a namesake that has no history.
func (r *record) learn() {
	for _, name := range slices.Sorted(maps.Keys(r.sessions)) {
		e := r.sessions[name]
		for _, broker := range slices.Sorted(maps.Keys(e.Epochs)) {
			s := subscription{Name: name, Broker: broker, Epoch: e.Epochs[broker], Mapping: e.Mapping, Filters: e.Filters}
			if last := r.History.latest(s.Epoch); last.Epoch == "" || broker == e.Broker && !last.asksAs(s) {
				r.History, r.hasLearnt = r.History.with(s), true
			}
		}
	}
}

// historyFor returns the subscriptions that may have made the same cells as a session's last holder. One key has many spellings, so only the family counts.
// An address is another broker's only if a namesake has another session there, and it is no alias.
func (r *record) historyFor(e entry, family string) history {
	return slices.DeleteFunc(slices.Clone(r.History), func(s subscription) bool {
		here, there := e.Epochs[e.Broker], e.Epochs[s.Broker]
		elsewhere := there != "" && there != here && !slices.Contains(e.Continues[here], there) && !slices.Contains(e.Aliases[e.Broker], s.Broker)
		return elsewhere || !strings.HasSuffix(s.Mapping, beforeFamily+family)
	})
}

// overlaps reports whether a session of some name, at any broker, now overlaps an entry's.
func (r *record) overlaps(name string, e entry) bool {
	for _, epoch := range r.sessions[name].Epochs {
		if r.History.latest(epoch).overlaps(e) {
			return true
		}
	}
	return false
}
