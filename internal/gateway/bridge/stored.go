package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// CheckStored fails unless the table has what some messages leave, if they are written in order. Bad and expired ones
// leave nothing, so there must be one that is not bad, unless there are none.
func (b *Bridge) CheckStored(ctx context.Context, messages []Message) error {
	last, good := map[string]slot{}, len(messages) == 0 // A family may keep only the newest version, so only that counts.
	for s := range round(slices.Collect(b.flights(arrival{Batch: Batch{Messages: messages}}))).slots {
		good = good || s.isDue()
		if other, found := last[string(s.row().Key)]; s.why[s.index] == nil && (!found || other.row().Timestamp <= s.row().Timestamp) {
			last[string(s.row().Key)] = s
		}
	}
	if !good {
		return errors.New("the messages before it are all bad")
	}
	for _, s := range last {
		var stored bool
		err := b.persist(ctx, func() (err error) {
			stored, err = b.compare(ctx, s.row())
			return err
		})
		if errors.Is(err, errTaken) || err == nil && !stored {
			return fmt.Errorf("it lacks the message at %s", s.message().where())
		} else if err != nil {
			return err
		}
	}
	return nil
}
