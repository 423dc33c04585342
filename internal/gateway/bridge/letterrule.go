package bridge

import (
	"context"
	"math"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

func limitsAge(r tern.Rule) bool { return r.Expired(0, math.MinInt64, 0) }

// ruleForLetters has the readings' age limit. A letter's age counts from its arrival, so it outlasts the reading that it would have been.
func ruleForLetters(readings tern.Rule) tern.Rule {
	if limitsAge(readings) {
		return readings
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

func (b *Bridge) warnOfRules(letters, readings tern.Rule) {
	if !letters.Equal(readings) && (limitsAge(letters) || limitsAge(readings)) {
		b.Log.Warn("dead letters do not expire as the readings do: 'tern table alter' changes their rule",
			"table", b.DeadLetters, "letters", letters, "readings", readings)
	}
}

// followRule lengthens the life of the dead letters when the readings' is lengthened, if they were the same and the token may.
func (b *Bridge) followRule(ctx context.Context) {
	for known := b.rule; backoff.Sleep(ctx, signEvery) == nil; {
		readings, err := b.Client.DescribeTable(ctx, b.Table)
		now := ruleOf(readings, b.family)
		if err != nil || now.Equal(known) {
			continue
		}
		letters, err := b.Client.DescribeTable(ctx, b.DeadLetters)
		if err != nil {
			continue
		}
		has, wants := ruleOf(letters, letterFamily), ruleForLetters(now)
		follows := limitsAge(has) && has.Equal(known) && (!limitsAge(wants) || len(wants.ExpiresBeyond(has)) == 0)
		if known = now; !follows || b.Client.AlterTable(ctx, b.DeadLetters, tern.SetRule(letterFamily, wants)) != nil {
			b.warnOfRules(has, now)
		}
	}
}
