package bridge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/gateway/mapping"
)

// Topic is an MQTT topic filter in which {name} stands for +, and makes that level a field.
type Topic struct {
	Filter string   // To subscribe to.
	levels []string // Of Filter.
	names  [][]byte // Of each level, or nil.
}

// ParseTopic takes a filter such as fleet/{device}/#.
func ParseTopic(text string) (Topic, error) {
	if strings.HasPrefix(text, "$share/") || strings.HasPrefix(text, "$queue/") {
		return Topic{}, fmt.Errorf("bad --topic '%s': a broker that restarts may forget a shared subscription, and drop messages. "+
			"Leave that part out. To divide the work, give each bridge a --topic and a --client-id of its own", text)
	}
	levels := strings.Split(text, "/")
	names := make([][]byte, len(levels))
	for i, level := range levels {
		if len(level) > 2 && level[0] == '{' && level[len(level)-1] == '}' {
			level = level[1 : len(level)-1]
			levels[i], names[i] = "+", []byte(level)
		} else if level == "+" || level == "#" && i == len(levels)-1 {
			continue
		}
		if text == "" || strings.ContainsAny(level, "{}+#\x00") {
			return Topic{}, fmt.Errorf("bad --topic '%s': + and {name} must each be a whole level, and # the whole last one, as in 'fleet/{device}/#'", text)
		}
	}
	return Topic{Filter: strings.Join(levels, "/"), levels: levels, names: names}, nil
}

// appendLevels appends the named levels of a message's topic, if the filter matches that.
func (t Topic) appendLevels(fields []mapping.Field, topic string) (_ []mapping.Field, matches bool) {
	more := true
	for i, want := range t.levels {
		if want == "#" || !more {
			return fields, want == "#"
		}
		var level string
		if level, topic, more = strings.Cut(topic, "/"); want != "+" && want != level {
			return fields, false
		}
		if t.names[i] != nil {
			fields = append(fields, mapping.Field{Name: t.names[i], Value: []byte(level)})
		}
	}
	return fields, !more
}

// filters are some of MQTT's, as they are subscribed to.
type filters []string

// match reports whether some topic matches both another filter and one of these.
func (fs filters) match(other string) bool {
	return slices.ContainsFunc(fs, func(filter string) bool { return overlap(filter, other) })
}

// fixedLevels returns those that are no wildcards, in lower case as a layout has them.
func (fs filters) fixedLevels() []string {
	levels := strings.Split(strings.ToLower(strings.Join(fs, "/")), "/")
	return slices.DeleteFunc(levels, func(level string) bool { return level == "+" || level == "#" })
}

func overlap(a, b string) bool {
	if strings.HasPrefix(a, "$") != strings.HasPrefix(b, "$") { // No wildcard stands for a first level that begins with $.
		return false
	}
	for {
		levelA, restA, moreA := strings.Cut(a, "/")
		levelB, restB, moreB := strings.Cut(b, "/")
		switch {
		case levelA == "#" || levelB == "#":
			return true
		case levelA != levelB && levelA != "+" && levelB != "+":
			return false
		case !moreA || !moreB:
			return moreA == moreB || restA == "#" || restB == "#"
		}
		a, b = restA, restB
	}
}
