package bridge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"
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

// followRule lengthens the life of the dead letters when the readings' is lengthened, if it was no shorter and the token may.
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
		follows := lifeOf(has) >= lifeOf(known) && lifeOf(wants) > lifeOf(has)
		if known = now; !follows || b.Client.AlterTable(ctx, b.DeadLetters, tern.SetRule(letterFamily, wants)) != nil {
			b.warnOfRules(has, now)
		}
	}
}

// sweepEvery is how long a letter may outstay a long age limit, in a table that has none.
const sweepEvery = time.Hour

// keepSweeping ends with ctx, or if the token may not read the letters.
func (b *Bridge) keepSweeping(ctx context.Context) {
	for err := error(nil); err == nil && !errors.Is(b.sweep(ctx), tern.ErrDenied); { // The next makes up for any other failure.
		err = backoff.Sleep(ctx, min(max(lifeOf(b.rule), signEvery), sweepEvery))
	}
}

// sweep deletes the letters of expired readings that have outlived the age limit too, if their table has none.
// To give it one would also delete the bad messages, which somebody may still mean to replay.
func (b *Bridge) sweep(ctx context.Context) error {
	letters, err := b.Client.DescribeTable(ctx, b.DeadLetters)
	if err != nil || lifeOf(ruleOf(letters, letterFamily)) != forever {
		return err
	}
	cutoffs, err := b.Client.ExpiredBefore(ctx, b.Table)
	cutoff := cutoffs[b.family]
	if err != nil || cutoff <= 0 {
		return err
	}
	deletes := b.newLetters()
	old := tern.Chain(tern.Column(letterFamily, reasonColumn), tern.Between(0, cutoff))
	for letter, err := range b.Client.Table(b.DeadLetters).Scan(ctx, tern.All(), tern.Where(old), tern.Once()) {
		if err == nil && b.isOwnExpiry(string(letter.Cells[0].Value)) {
			deletes.batch.Add(letter.Key, tern.DeleteFamily(letterFamily))
		}
		if err == nil && deletes.batch.Size() >= fullWriteBytes {
			err = deletes.flush(ctx)
		}
		if err != nil {
			return err
		}
	}
	return deletes.flush(ctx)
}

// destination ends the reason of an expired reading's letter.
func (b *Bridge) destination() string { return "family " + b.family + " in table " + b.Table }

// isOwnExpiry takes a letter's reason. A table of letters may serve several families and tables, and the reasons of 0.1.0 name no table.
func (b *Bridge) isOwnExpiry(reason string) bool {
	return strings.HasPrefix(strings.TrimPrefix(reason, writtenBefore), errExpired.Error()) &&
		(strings.HasSuffix(reason, b.destination()) || b.DeadLetters == b.Table+LettersSuffix && strings.HasSuffix(reason, "family "+b.family))
}
