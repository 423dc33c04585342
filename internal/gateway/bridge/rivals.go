package bridge

// MQTT's messages have no identity, so nothing can put the copies that two sessions get in one order. A session that is
// behind would write old values over the other's. So a topic has one session for the cells that are made of it.

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

var (
	// templateField matches a field of a key's template. Its group is the format of a time that is cut short.
	templateField = regexp.MustCompile(`\{[^{}]*?(:(?:ms|s|minute|hour|day))?\}`)
	layoutParts   = regexp.MustCompile(`(?s)^key (.*), time .*` + beforeFamily + `(.*)$`)
)

// In a shape, these stand for the field of the whole topic and for any other.
const topicMark, fieldMark = "{/}", "{}"

// shapeOf returns what is left of a layout without the names of its fields. One value can have many names, as a level of the topic or in the JSON.
func shapeOf(layout string) string {
	return templateField.ReplaceAllStringFunc(layoutParts.ReplaceAllString(layout, "$1"+beforeFamily+"$2"), func(field string) string {
		if strings.HasPrefix(field, "{@topic") {
			return topicMark
		}
		return templateField.ReplaceAllString(field, "{$1}")
	})
}

// overlaps reports whether two sessions may get one message, and make the same cells of it.
// Their brokers play no part, since one may have many addresses.
func (s subscription) overlaps(other subscription) bool {
	return slices.ContainsFunc(other.Filters, s.Filters.match) && (s.maySpell(other) || other.maySpell(s))
}

// maySpell reports whether a session's fields may yield another's shape. That may spell the topic out, as fleet/{device} does for {@topic}.
// It may also have a level as plain text, if only its own filters fix that level.
func (s subscription) maySpell(other subscription) bool {
	anyOf := func(texts []string) string {
		pattern := `(?:\{/?\}`
		for _, text := range texts {
			pattern += "|" + regexp.QuoteMeta(text)
		}
		return pattern + ")"
	}
	own, others := s.Filters.fixedLevels(), other.Filters.fixedLevels()
	level := anyOf(slices.Concat(own, others))
	field := anyOf(slices.DeleteFunc(others, func(text string) bool { return slices.Contains(own, text) }))
	fields := strings.NewReplacer(regexp.QuoteMeta(topicMark), level+"(?:/"+level+")*", regexp.QuoteMeta(fieldMark), field)
	matches, err := regexp.MatchString("^"+fields.Replace(regexp.QuoteMeta(shapeOf(s.Mapping)))+"$", shapeOf(other.Mapping))
	return matches || err != nil // The pattern is too large, so nothing shows that the cells differ.
}

// howToResume is advice for whoever has not given a session's name.
func (s subscription) howToResume(name string) string {
	return fmt.Sprintf("To go on with that for %s at %s, add --client-id %s\n", strings.Join(s.Filters, " and "), s.Broker, name)
}

// findRetired looks for rivals from cluster version 6 that have been removed at the broker. That version let them stay in the record.
// Only those are asked about for which no later bridge has signed, so none loses its connection.
func (s *Session) findRetired(ctx context.Context) error {
	r, err := s.read(ctx)
	if err != nil || s.IsRemoved == nil {
		return err
	}
	s.retired = map[string]string{}
	for name, e := range r.sessions {
		_, hasSigned := r.signs[signColumn(name, e.Broker)]
		isOnlyHere := e.Broker == s.Broker && len(e.OldTrails) == 1 && e.OldTrails[s.Broker] != ""
		if name != s.Name && e.overlaps(s.own) && isOnlyHere && !hasSigned && s.IsRemoved(ctx, name) {
			s.retired[name] = e.Holder
		}
	}
	return nil
}

// isRetired turns false if a bridge claims the session again.
func (s *Session) isRetired(name string, e entry) bool {
	holder, found := s.retired[name]
	return found && holder == e.Holder
}

// checkAlone fails if a session of another name overlaps this one, at any broker.
func (s *Session) checkAlone(r *record) error {
	for _, name := range slices.Sorted(maps.Keys(r.sessions)) {
		if e := r.sessions[name]; name != s.Name && e.overlaps(s.own) && !s.isRetired(name, e) {
			return s.refusal(r, name, e.subscription, "session:"+name)
		}
	}
	for column, signed := range r.signs { // An entry has the filters at only one of its name's brokers.
		if _, exists := r.sessions[signed.Name]; exists && signed.Name != s.Name && signed.overlaps(s.own) {
			return s.refusal(r, signed.Name, signed.subscription, "recent:"+column)
		}
	}
	return nil
}

// refusal names a rival session, and the column of the record that has it. If the record has both, it says how to retire the one that stopped first.
func (s *Session) refusal(r *record, rival string, its subscription, column string) error {
	toRetire := rival
	advice := its.howToResume(rival) + "That is also the name for a further broker, and for a second bridge with --standby.\n"
	if _, both := r.sessions[s.Name]; both {
		ran := func(name string) string {
			if at := r.lastSigned(name); at != 0 {
				return at.Time().UTC().Format(time.RFC3339)
			}
			return "over 7 days ago"
		}
		advice = fmt.Sprintf("If one is the other's standby, keep the one whose bridge ran last, since the other's queue is older: %s (%s) or %s (%s).\n",
			s.Name, ran(s.Name), rival, ran(rival))
		if r.lastSigned(s.Name) < r.lastSigned(rival) {
			toRetire, column = s.Name, "session:"+s.Name
		}
	}
	return fmt.Errorf("session %s already writes some of these topics to the same rows, and two sessions would undo each other's corrections.\n%s"+
		"To retire %s, once nothing that it has queued is needed: tern delete %s sessions %s", rival, advice, toRetire, s.table, column)
}

// findAbandoned looks, at the first start under a default name, for the sessions that the bridge may have had under other flags.
// Those are the ones for which no bridge signs the record while it is watched.
func (s *Session) findAbandoned(ctx context.Context, before *record) error {
	const looks = 100
	others := slices.Sorted(maps.Keys(before.sessions))
	var silent []string
	if s.IsDefault {
		silent = slices.Clone(others)
	}
	for i := 0; i < looks && len(silent) > 0; i++ {
		_ = backoff.Sleep(ctx, 2*signEvery/looks) // The read fails too.
		now, err := s.read(ctx)
		if err != nil {
			return err
		}
		silent = slices.DeleteFunc(silent, func(name string) bool { return now.lastSigned(name) != before.lastSigned(name) })
	}
	var choices strings.Builder
	for _, name := range silent {
		choices.WriteString(before.sessions[name].howToResume(name))
	}
	if len(silent) > 0 {
		s.whyNotBegin = fmt.Errorf("this would begin a new session, and leave behind what is queued in one that has no bridge.\n"+
			"%sFor a further bridge, add --client-id %s", &choices, s.Name)
	} else if len(others) > 0 {
		s.bridge.Log.Warn("this session is new to the table. The broker goes on queueing for the others, so give each a bridge or retire it",
			"client_id", s.Name, "others", others)
	}
	return nil
}
