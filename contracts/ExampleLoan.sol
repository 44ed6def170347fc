// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {CertificateVerifier} from "./CertificateVerifier.sol";
import {FixedLoan} from "./FixedLoan.sol";

/// @notice Lends a fixed amount to any caller with a CLEAN certificate of one chain.
contract ExampleLoan is CertificateVerifier, FixedLoan {
    constructor(Requirements memory requirements) payable CertificateVerifier(requirements) {}

    /// @notice A certificate is public, so only its wallet may borrow with it.
    function borrow(Certificate calldata certificate) external {
        _requireClean(certificate, msg.sender);
        _lendToCaller(certificate.verdict.sweptHeight);
    }

    /// @notice Reverts unless `certificate` qualifies `wallet` for a loan.
    function checkCertificate(Certificate calldata certificate, address wallet) external view {
        _requireClean(certificate, wallet);
    }
}
