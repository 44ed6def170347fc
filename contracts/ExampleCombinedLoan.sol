// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {CertificateVerifier} from "./CertificateVerifier.sol";
import {CombinedVerifier} from "./CombinedVerifier.sol";
import {FixedLoan} from "./FixedLoan.sol";

/// @notice Lends a fixed amount to any caller who is CLEAN on every required chain.
contract ExampleCombinedLoan is CombinedVerifier, FixedLoan {
    constructor(CertificateVerifier.Requirements[] memory requirements) payable CombinedVerifier(requirements) Ownable(msg.sender) {}

    /// @notice A certificate is public, so only its wallet may borrow with it.
    function borrow(CertificateVerifier.Certificate[] calldata parts) external {
        _requireAllClean(parts, msg.sender);
        _lendToCaller(parts[0].verdict.sweptHeight);
    }

    /// @notice Reverts unless `parts` qualify `wallet` for a loan.
    function checkCertificate(CertificateVerifier.Certificate[] calldata parts, address wallet) external view {
        _requireAllClean(parts, wallet);
    }
}
