// Package archivetest connects tests to the S3 server that scripts/with-s3 starts on the loopback interface.
package archivetest

import (
	"os"
	"testing"
)

// The credentials that scripts/with-s3 gives its server.
const (
	accessKey = "bcr-test"
	// SecretKey must appear in no output.
	SecretKey = "bcr-test-secret-key"
)

// IsolateCredentials gives this process and its children static credentials, and keeps the AWS SDK from reading the user's files or
// asking an instance's metadata service. Call it from TestMain.
func IsolateCredentials() {
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "",
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_SESSION_TOKEN": "",
	} {
		_ = os.Setenv(name, value) // Only an invalid name fails.
	}
}

// RequireS3URL returns the URL of the server's bucket, and skips the test outside scripts/with-s3.
func RequireS3URL(t testing.TB) string {
	url := os.Getenv("BCR_TEST_S3_URL")
	if url == "" {
		t.Skip("run this test under scripts/with-s3")
	}
	return url
}
