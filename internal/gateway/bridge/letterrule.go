package bridge

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

// forever is the lifeOf a cell that no age limit ends.
const forever = time.Duration(math.MaxInt64)

// lifeOf returns how long a rule keeps a column's only version, as each of a letter's is.
func lifeOf(r tern.Rule) time.Duration {
	life := cmp.Or(r.MaxAge, forever)
	for _, part := range r.Union {
		life = min(life, lifeOf(part))
	}
	if len(r.Intersection) > 0 {
		life = 0
	}
	for _, part := range r.Intersection {
		life = max(life, lifeOf(part))
	}
	return life
}

// ruleForLetters has the readings' age limit. A letter's age counts from its arrival, so it outlasts the reading that it would have been.
func ruleForLetters(readings tern.Rule) tern.Rule {
	if life := lifeOf(readings); life != forever {
		return tern.Rule{MaxAge: life}
	}
	return tern.Rule{MaxVersions: 1}
}

func ruleOf(table tern.Schema, family string) tern.Rule {
	for _, f := range table.Families {
		if f.Name == family {
			return f.Rule
		}
	}
	return tern.Rule{}
}

func ageLimitOf(r tern.Rule) string {
	if life := lifeOf(r); life != forever {
		return life.String()
	}
	return "none"
}

func (b *Bridge) warnOfRules(letters, readings tern.Rule) {
	if lifeOf(letters) != lifeOf(readings) {
		b.Log.Warn("dead letters do not expire as the readings do: 'tern table alter' changes their rule",
			"table", b.DeadLetters, "letters_age", ageLimitOf(letters), "readings_age", ageLimitOf(readings))
	}
}

// familyForLetters spells ruleForLetters as the command line does.
func familyForLetters(readings tern.Rule) string {
	if lifeOf(readings) == forever {
		return letterFamily
	}
	return letterFamily + ":age=" + ageLimitOf(readings)
}

// checkRules fails if the letters would outlast the readings. An expired reading becomes a letter, and would then be kept beyond its limit.
func (b *Bridge) checkRules(letters, readings tern.Rule) error {
	if lifeOf(letters) <= lifeOf(readings) {
		return nil
	}
	return fmt.Errorf("the dead letters in table %s would outlast the readings of %s. The messages wait with the broker\n"+
		"Replay the letters that you need, and run 'tern table alter %[1]s --set %[3]s --force'. If that table is shared, give this bridge its own --dead-letters",
		b.DeadLetters, b.destination(), familyForLetters(readings))
}

// followRule fails once either rule has changed so that checkRules does, and otherwise ends with ctx.
// When the readings' life is lengthened it lengthens the letters' too, if that was the same and the token may.
func (b *Bridge) followRule(ctx context.Context) error {
	for known := b.rule; backoff.Sleep(ctx, signEvery) == nil; {
		// The letters' rule is read first, since it is lengthened second.
		has, lettersKnown := b.readRule(ctx, b.DeadLetters, letterFamily)
		now, readingsKnown := b.readRule(ctx, b.Table, b.family)
		if !lettersKnown || !readingsKnown {
			continue
		}
		if err := b.checkRules(has, now); err != nil {
			return err
		}
		if lifeOf(now) != lifeOf(known) && lifeOf(now) > lifeOf(has) &&
			(lifeOf(has) < lifeOf(known) || b.Client.AlterTable(ctx, b.DeadLetters, tern.SetRule(letterFamily, ruleForLetters(now))) != nil) {
			b.warnOfRules(has, now)
		}
		known = now
	}
	return nil
}

// readRule needs no more than the right to write. So if it fails for long, the bridge's writes to that family fail too.
func (b *Bridge) readRule(ctx context.Context, table, family string) (_ tern.Rule, found bool) {
	definition, err := b.Client.DescribeTable(ctx, table)
	return ruleOf(definition, family), err == nil && slices.ContainsFunc(definition.Families, func(f tern.Family) bool { return f.Name == family })
}

// destination ends the reason of an expired reading's letter.
func (b *Bridge) destination() string { return "family " + b.family + " in table " + b.Table }
