package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern"
)

const (
	day = 24 * time.Hour

	ruleHelp = `A RULE says which versions of a column expire:
  versions=3   all but the three newest
  age=30d      those older than 30 days (or 12h, 90m, 10s)
  never        none; the same as no rule
Join rules with "or" (expired by either) and "and" (by both), with parentheses
where both are used.

A family written NAME=sum, NAME=min or NAME=max is an aggregate: see 'tern add'.`
)

// parseFamily reads NAME[=AGGREGATE][:RULE].
func parseFamily(text string) (tern.Family, error) {
	name, rule, hasRule := strings.Cut(text, ":")
	name, how, aggregates := strings.Cut(name, "=")
	aggregate := map[string]tern.Aggregate{"sum": tern.Sum, "min": tern.Min, "max": tern.Max}[how]
	if aggregates && aggregate == 0 {
		return tern.Family{}, fmt.Errorf("bad aggregate '%s' for family %s: write sum, min or max", how, name)
	}
	if !hasRule || rule == "never" {
		return tern.Family{Name: name, Aggregate: aggregate}, nil
	}
	p := ruleParser{strings.Fields(strings.NewReplacer("(", " ( ", ")", " ) ", ",", " , ").Replace(rule))}
	parsed, err := p.list("")
	if err != nil {
		return tern.Family{}, fmt.Errorf("bad rule '%s' for family %s: %w", rule, name, err)
	}
	return tern.Family{Name: name, Rule: parsed, Aggregate: aggregate}, nil
}

type ruleParser struct{ words []string }

// next returns "" at the end.
func (p *ruleParser) next() (word string) {
	if len(p.words) > 0 {
		word, p.words = p.words[0], p.words[1:]
	}
	return word
}

// list reads rules that are all joined by the same word, and then end.
func (p *ruleParser) list(end string) (tern.Rule, error) {
	var parts []tern.Rule
	for joiner := ""; ; {
		part, err := p.term()
		if err != nil {
			return tern.Rule{}, err
		}
		parts = append(parts, part)
		switch word := p.next(); {
		case word == end && joiner == "":
			return part, nil
		case word == end && joiner == "or":
			return tern.Rule{Union: parts}, nil
		case word == end:
			return tern.Rule{Intersection: parts}, nil
		case word != "or" && word != "and":
			return tern.Rule{}, errors.New(`join its parts with "or" or "and", and pair its parentheses`)
		case joiner != "" && joiner != word:
			return tern.Rule{}, errors.New(`it has both "or" and "and": say with parentheses which comes first`)
		default:
			joiner = word
		}
	}
}

func (p *ruleParser) term() (tern.Rule, error) {
	switch name, value, _ := strings.Cut(p.next(), "="); name {
	case "(":
		return p.list(")")
	case "versions":
		if n, err := strconv.Atoi(value); err == nil && n > 0 {
			return tern.Rule{MaxVersions: n}, nil
		}
		return tern.Rule{}, errors.New("give a positive number of versions, as in versions=3")
	case "age":
		if age := parseAge(value); age > 0 {
			return tern.Rule{MaxAge: age}, nil
		}
		return tern.Rule{}, errors.New("give a positive age with its unit, as in age=30d or age=12h")
	}
	return tern.Rule{}, errors.New("write it like versions=3, age=30d or never")
}

// parseAge returns zero if text is no duration.
func parseAge(text string) time.Duration {
	if days, ok := strings.CutSuffix(text, "d"); ok {
		if n, err := strconv.ParseUint(days, 10, 63); err == nil && n <= uint64(math.MaxInt64/day) {
			return time.Duration(n) * day
		}
	}
	age, _ := time.ParseDuration(text)
	return age
}

func formatAge(age time.Duration) string {
	if age%day == 0 {
		return fmt.Sprintf("%dd", age/day)
	}
	return age.String()
}

// formatRule is the inverse of what parseFamily does with a rule.
func formatRule(r tern.Rule) string {
	switch {
	case r.MaxVersions > 0:
		return fmt.Sprintf("versions=%d", r.MaxVersions)
	case r.MaxAge > 0:
		return "age=" + formatAge(r.MaxAge)
	case len(r.Union) > 0:
		return formatRules(r.Union, " or ")
	case len(r.Intersection) > 0:
		return formatRules(r.Intersection, " and ")
	}
	return "never"
}

func formatRules(rules []tern.Rule, joiner string) string {
	parts := make([]string, len(rules))
	for i, r := range rules {
		if parts[i] = formatRule(r); strings.Contains(parts[i], " ") {
			parts[i] = "(" + parts[i] + ")"
		}
	}
	return strings.Join(parts, joiner)
}
