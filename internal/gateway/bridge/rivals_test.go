package bridge

import (
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// The model tries every topic of up to five levels.
func TestRandomFiltersOverlapJustIfSomeTopicMatchesBoth(t *testing.T) {
	dice, topics := testkit.Rand(t), []string{"a", "b", "", "$s"}
	for i := 0; strings.Count(topics[i], "/") < 4; i++ {
		topics = append(topics, topics[i]+"/a", topics[i]+"/b", topics[i]+"/")
	}
	draw := func() Topic {
		text := []string{"a", "b", "+", "$s"}[dice.IntN(4)]
		for range dice.IntN(4) {
			text += []string{"/a", "/b", "/", "/+"}[dice.IntN(4)]
		}
		topic, err := ParseTopic([]string{text, text, text + "/#", "#"}[dice.IntN(4)])
		testkit.Check(t, err)
		return topic
	}
	matches := func(filter Topic, topic string) bool {
		_, matches := filter.appendLevels(nil, topic)
		return matches && (!strings.HasPrefix(topic, "$") || strings.HasPrefix(filter.Filter, "$"))
	}
	for range 5000 {
		a, b := draw(), draw()
		want := slices.ContainsFunc(topics, func(topic string) bool { return matches(a, topic) && matches(b, topic) })
		if overlap(a.Filter, b.Filter) != want {
			t.Fatalf("%s and %s overlap: %t, want %t", a.Filter, b.Filter, !want, want)
		}
	}
}

func TestLayoutsThatMayMakeTheSameCellsHaveOneShape(t *testing.T) {
	shape := shapeOf("key {device}#{time}, time time, family r")
	for layout, same := range map[string]bool{
		"key {id:text}#{at:time}, time at, family r":  true,
		"key {device}#{time:s}, time time, family r":  false,
		"key d#{device}#{time}, time time, family r":  false,
		"key {device}#{time}, time time, family copy": false,
	} {
		testkit.Equal(t, layout, shapeOf(layout) == shape, same)
	}
}

// B721.
func TestBugAKeyThatSpellsTheTopicOutIsARival(t *testing.T) {
	session := func(filter, key string) subscription {
		return subscription{Filters: filters{filter}, Mapping: "key " + key + "#{time}, time time, family r"}
	}
	for _, c := range []struct {
		a, b   subscription
		rivals bool
	}{
		{session("fleet/+", "{@topic}"), session("fleet/+", "fleet/{device}"), true},
		{session("#", "{@topic:text}"), session("Fleet/+/+", "fleet/{site}/{device}"), true},
		{session("+/+", "{@topic}"), session("+/+", "{site}/{device}"), true},
		{session("fleet/+", "{@topic}"), session("fleet/+", "{device}"), true},
		{session("+/+", "{site}#{device}"), session("north/+", "north#{device}"), true},
		{session("fleet/#", "{device}"), session("fleet/a.b", "a.b"), true},
		{session("fleet/\xff", "{device}"), session("fleet/+", "by-site#{site}"), false},
		{session("fleet/#", "{device}"), session("fleet/a.b", "a-b"), false},
		{session("fleet/+", "{device}"), session("fleet/+", "fleet/{device}"), false},
		{session("fleet/+", "{site}#{device}"), session("fleet/+", "fleet#{device}"), false},
		{session("#", "{@topic}"), session("fleet/+", "by-site/{site}"), false},
		{session("#", "{@topic}"), session("fleet/+", "{site}#{device}"), false},
	} {
		if c.a.overlaps(c.b) != c.rivals || c.b.overlaps(c.a) != c.rivals {
			t.Errorf("%v and %v are rivals: want %t", c.a, c.b, c.rivals)
		}
	}
}
