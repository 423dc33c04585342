package s3

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// ErrKeepsDeleted says that a bucket never gets its room back.
var ErrKeepsDeleted = errors.New("deleted files still take room in the bucket, and can be read there, since it has versioning")

// CheckVersioning fails with ErrKeepsDeleted if the last delete only hid its objects, and no rule is known to expire them. Any other
// error leaves that open. Old versions are the owner's guard against mistakes, so they are never deleted from here.
func (b *Bucket) CheckVersioning(ctx context.Context) error {
	if !b.hides.Load() {
		return nil
	}
	// These go round the gate: that the keys lack a right does not mean that the store is away.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if versioning, err := b.core.GetBucketVersioning(ctx, b.name); err == nil && !versioning.Enabled() { // A suspended one still leaves markers.
		return nil
	}
	const advice = "give it a lifecycle rule that expires noncurrent versions, or suspend its versioning and delete them"
	rules, err := b.core.GetBucketLifecycle(ctx, b.name)
	switch answer := minio.ToErrorResponse(err); {
	case err == nil && slices.ContainsFunc(rules.Rules, b.expiresDeleted):
		return nil
	case err == nil, answer.Code == "NoSuchLifecycleConfiguration", answer.Code == minio.NotImplemented:
		return fmt.Errorf("%w: %s", ErrKeepsDeleted, advice)
	case answer.StatusCode/100 == 4:
		return fmt.Errorf("%w: %s. If it has such a rule, let the masters' keys read its lifecycle (%s)", ErrKeepsDeleted, advice, answer.Code)
	}
	return b.explain("reading the rules of", "", err)
}

// expiresDeleted reports whether a rule ends the last version of every deleted object under the prefix.
func (b *Bucket) expiresDeleted(rule lifecycle.Rule) bool {
	filter, expiry := rule.RuleFilter, rule.NoncurrentVersionExpiration
	narrowed := !filter.Tag.IsEmpty() || len(filter.And.Tags) > 0 || filter.ObjectSizeLessThan+filter.And.ObjectSizeLessThan > 0
	return rule.Status == "Enabled" && !narrowed && !expiry.IsDaysNull() && expiry.NewerNoncurrentVersions == 0 &&
		strings.HasPrefix(b.prefix, rule.Prefix+filter.Prefix+filter.And.Prefix) // At most one is set.
}
